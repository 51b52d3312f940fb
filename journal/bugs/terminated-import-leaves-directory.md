# A resumed import that got SIGTERM left its temporary directory

**Found by** a model-run tester.

**Symptom.** `untaint-import-*` remained, with the index and a full copy of the standard input.

**Cause.** Only a `finally` deleted it, which does not run when the JVM shuts down.

**Fix.** `TemporaryDirectory` also deletes it in a shutdown hook. The import and RocksDB still run then, so the hook renames the directory before it lists the files.

**Cost.** None. SIGKILL still leaves the directory.

**Test.** `TerminatedImportTest`.
