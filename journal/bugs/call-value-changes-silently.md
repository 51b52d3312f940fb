# A call's input or output changed without an error

- **Found by** a model-written test on real processes.
- **Symptom.** A decimal in a `Map<String, Object>` arrived rounded. With `@JsonInclude`, an emptied list or a null arrived as the field's initializer. The callee stored that.
- **Cause.** [Calls stopped comparing the copy's JSON](callee-output-loses-state.md), on which `ReadBackComparison` had relied for nulls, empty containers and untyped numbers.
- **Fix.** It compares numbers by value, and refuses a copy that has more than the value. For a null or empty field it compares what the getter returns, which may be a default.
- **Cost.** Such a call fails with 422, even if the other side's own type would keep the decimal.
- **Test.** `ValueCodecTest.refusesACallInputThatWouldChange`.
