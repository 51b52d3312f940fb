# `cluster down` left nodes running that had a relative `--config` path

**Found by** a model-written test of the operator's tools.

**Symptom.** It printed "The cluster is stopped.", and `cluster status` listed the serving nodes as `stopped`.

**Cause.** `NodeProcess.find` compared the end of the command line with the cluster file's real path as text.

**Fix.** It also resolves the `--config` option of `untaint node` against the process's working directory, and compares real paths.

**Cost.** None.

**Test.** `StoppedClusterCommandTest.downStopsAProcessOnlyIfItsArgumentsNameTheFileAndTheNode`.
