# A `set` still lost some fields without a getter

- **Found by** a model-written test on real processes.
- **Symptom.** An `AtomicLong`, a null or an empty list in a field with an initializer, and a `Long` of 0 were acknowledged, and read back as the initializer.
- **Cause.** `ReadBackComparison` accepted each JDK class without `equals`, each null, and each empty value.
- **Fix.** It compares enums, arrays, JDK numbers, `AtomicBoolean`, `AtomicReference` and character sequences. A field outside the mapping must not gain or lose a scalar, or gain elements.
- **Failed attempt.** Taking each field without a getter of its name for one outside the mapping. That refused `Boolean isActive` with `isActive()`. Comparing the enums and arrays of all fields refused getters that derive them.
- **Limit.** Other JDK classes without `equals`, such as locks, are not taken for state. [A later fix](null-object-returns-to-initializer.md) covers null containers and objects, and classes with a computed getter.
- **Cost.** A cache field that is not `transient` is refused even if it holds 0 or false. The time was not measured. Only a value that does not equal its copy is compared.
- **Test.** `ValueCodecTest.refusesAChangeOfAFieldWithoutAGetter`.
