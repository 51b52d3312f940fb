# A resubmitted request can race with its own child

Found by the model-written report `journal`, as a loosened test. It is open.

**Symptom.** A request sends a child that sets a field, and later sets that field itself. If a slow callee reverses the two writes in the resubmission,
the field ends with another value than in the first run, and the request is `completed`.

**Cause.** The plan orders whole requests with their descendants. Within one, the handler's code decides, and here it leaves the order open.

**Rejected fixes.** They were reasoned about, not built. Skipping each request whose calls may race loses those for which either order is right, such as two
children that increment one counter. Failing the write that comes out of order leaves them half applied.

**Test.** `ResubmissionTest.repeatsTheOutcomeOfARaceBetweenARequestAndItsChild` is expected to fail. `RandomResubmissionTest` excluded every program that
used a key twice. It now compares the values of all but those with a race, and checks the promises on these too. It also compares the result of each
`at_least`, whose order against an `add` `RerunOrderCheck` cannot judge.
