# A `set` still lost some fields without a getter

- **Found by** a model-written test on real processes.
- **Symptom.** An `AtomicLong`, a null or an empty list in a field with an initializer, and a `Long` of 0 were acknowledged, and read back as the initializer.
- **Cause.** `ReadBackComparison` accepted each JDK class without `equals`, each null, and each empty value.
- **Fix.** It compares JDK numbers, `AtomicBoolean`, `AtomicReference` and character sequences. A 0 or false may read back as null only if its field is in the mapping.
- **Limit.** Other JDK classes without `equals`, such as locks, are not taken for state.
- **Cost.** Not measured. Only a value that does not equal its copy is compared.
- **Test.** `ValueCodecTest.refusesAChangeOfAFieldWithoutAGetter`.
