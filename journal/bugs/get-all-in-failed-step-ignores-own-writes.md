# A failed step's `get_all` observed the fields that the step had overwritten

- **Found by** a model-written test: a forged `set` undid a request whose callee ran `apply(max, 50)` and `get_all`, and failed, although both values give 50.
- **Cause.** A failed step keeps only reads, so its `get_all` lost the writes before it, and observed the stored key.
- **Fix.** The first `get_all` is preceded by a derived read of each field whose earlier value it does not reveal, and does not observe that field. After a `set` or `delete`, that read may have no updates, and then observes nothing.
  A read of a sum no longer distinguishes an absent field from 0, in a `get` too.
- **Unchanged.** A step that fails on `max_fields_per_key`, or in its scan, observes the whole stored key. Older records have every derived read after the last `get_all`, so they keep their meaning. The encoding is the same.
- **Cost.** Such a record has one op for each written field, and the result of each field's last operation.
- **Tests.** `DerivedReadTest`, `DerivedReadRulesTest` and `StepLimitsTest.keySizeFailureObservesOverwrittenFieldsToo`.
  A single simulated run also compared the members with an independent model, for 10,000 random failed steps, and found no difference.
