# An imported JSON value read as 0

- **Found by** a model-written test on real processes. `{"json": {"cents": 1200}}` read as 0 in a class with private fields and no accessors.
- **Cause.** JSON without the trailing marker counted as an earlier release's, and was read only through setters and creators.
- **Fix.** Unmarked JSON is read by its fields if the accessors fail or drop members, and the fields take more of them.
  Adding the marker in the import was rejected: it misses JSON in a string, and an import that names a setter whose field has another name would then read as 0.
- **Cost.** An unmarked value with a class other than a record is parsed twice, until its next write. The time was not measured.
- **Test.** `ImportedJsonTest`.
