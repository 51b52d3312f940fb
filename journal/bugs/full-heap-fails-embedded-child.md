# A full heap fails a child of an embedded shard for good

- **Found by** a model-written test of embedding, on real processes. Another endpoint held 190 of 256 MiB for 3 s. A transfer's child needed 66 MiB and failed, so the debit had no credit, and nothing listed it.
  With `-XX:+ExitOnOutOfMemoryError`, which the launcher sets, the standby completed the child.
- **Cause.** `HandlerInvoker` recorded any `Error` as the handler's failure. In other runs, the error ended the event loop's thread, or left a partial record that the log refused until a restart.
- **Fix.** [The step is aborted](../process-faults.md#a-full-heap).
- **Test.** `DeploymentTest.doesNotFailAChildForGoodWhileTheHeapIsFull`, `ResumptionTest`, `FailedStepTest`.
