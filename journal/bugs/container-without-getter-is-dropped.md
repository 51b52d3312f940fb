# A list without a getter was dropped without an error

- **Found by** a model, from reading.
- **Cause.** The read-back check took a copy's list or map of another class for an untyped member, also if it had fewer elements. `List.of()` and `List.of(x)` have different classes.
- **Fix.** A copy with fewer elements has lost state.
- **Cost.** None.
- **Test.** `ValueCodecTest.refusesAContainerWithoutAGetterWhoseDefaultHasAnotherClass`.
