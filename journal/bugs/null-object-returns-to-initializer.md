# A null list, array or record read back as its initializer

- **Found by** a model-written test on real processes.
- **Symptom.** A `set` or a call got 200, and a cleared coupon or list of roles returned. The field had no getter, or `@JsonInclude` had omitted it.
- **Cause.** `ReadBackComparison` took such an object for a cache that a setter fills. It also skipped classes with a computed getter, and compared the counts of members, in which two changes can cancel out.
- **Fix.** `InitializerCheck` decodes the object without its members, which gives the initializers. A field is lost if it differs, the copy has its initializer, and the JSON lacks it. A class that reads an explicit null as that value has declared a default, and is accepted.
- **Failed attempts.**
  - Comparing the copy's field with the initializer by their JSON too, and not only by `equals`. Model-written tests on real processes showed that this refused a helper object that a creator derives (`acceptsANullHelperThatTheCreatorDerives`),
    and that a `set` of 10,000 elements with back references took 49 s instead of 1 s (`doesNotEncodeTheParentForEachBackReference`).
  - Treating a field with a setter but no getter like one outside the mapping. That refused a null which the class interprets as its default (`acceptsANullWithASetterButNoGetterThatMeansTheDefault`).
- **What remains.** These are still accepted with the fix:
  - A field with a setter but no getter. `refusesANullWithASetterButNoGetter` is expected to fail.
  - An initializer that is or contains an object without `equals`. `refusesANullWhoseInitializerDoesNotDefineEquals` is expected to fail.
  - A field without a getter, if a setter or creator parameter has no field of its name, and so may assign it. [Refusing those](field-without-getter-returns-to-initializer.md) refused correct values. `refusesANullWithoutAGetterBesideASetterWithoutAField` is expected to fail.
  - A class that cannot be decoded without its members, whose initializers are therefore unknown. `refusesANullListWithoutAGetterInAClassWhoseCreatorRequiresAMember` is expected to fail.
  - By the code, without a test: a null whose initializer is empty, a date or another JDK object, or differs each time; a class with `@JsonValue` or `@JsonAnyGetter`; and a call's value whose computed getter shows the field, since the other side's type may read that.
- **Cost.** A cache field that is not `transient` is refused if it is null and reads back as a non-empty initializer. Each such differing field takes two more encodings of its object. The time was not measured.
  By the code, a child that `3f568de5` has left unfinished is `interrupted` if it had stored or passed a value that is now refused.
- **Tests.** `InitializerCheckTest`, `ValueCodecTest.refusesACallInputWhoseOmittedArrayReturnsToItsInitializer` and `refusesANullWithoutAGetterBesideAComputedGetter`.
