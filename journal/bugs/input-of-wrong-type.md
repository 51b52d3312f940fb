# Input of another type was accepted

**Found by** the model-written report `clients`. `"NaN"` passed a handler's range check as a `Double`, the `Byte` map key `"200"` became -56, and `true` was a `URI`.

**Cause.** Jackson reads these names before it checks its coercion settings, takes any scalar's text for a `URI`, and checks no range of a key.

**Fix.** `ExactScalarDeserializer` refuses a result that is not finite, also in arrays and `OptionalDouble`, and a number or boolean for a type that is parsed from text.
`ExactKeyDeserializer` checks numeric keys. One row of `InputJsonTest` expected `"NaN"` to be accepted, against the manual. It now expects the refusal.

**Cost.** A client can no longer send `"NaN"` or `"Infinity"` for a number. Stored values and internal calls keep them.

**Test.** `InputJsonTest.refusesInputThatWouldChange`.
