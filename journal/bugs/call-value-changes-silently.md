# A call's input or output changed without an error

- **Found by** a model-written test on real processes.
- **Symptom.** A decimal in a `Map<String, Object>` arrived rounded. With `@JsonInclude`, an emptied list or a null arrived as the field's initializer. The callee stored that.
- **Cause.** [Calls stopped comparing the copy's JSON](callee-output-loses-state.md), on which `ReadBackComparison` had relied for nulls, empty containers and untyped numbers.
- **Fix.** The copy must keep each decimal that a `double` would round. A null or empty field is lost if the copy has a scalar or elements there, and its JSON has more members.
- **Failed attempt.** Refusing each null that reads back as a value. A model-written test showed that this refuses defaults of getters and setters (`passesACallInputWhoseAccessorsReplaceNulls`).
- **Limit.** An omitted null whose initializer is another kind of object needed [a later fix](null-object-returns-to-initializer.md).
- **Cost.** Such a call fails with 422, even if the other side's own type would keep the decimal.
- **Test.** `ValueCodecTest.refusesACallInputThatWouldChange` and `refusesACallInputWhoseDecimalWouldBeRounded`.
