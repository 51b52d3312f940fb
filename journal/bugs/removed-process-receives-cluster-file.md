# A removed process kept receiving the cluster file

- **Found by** a model-written test of the operator's tools: a removed process had rotated application secrets within 10 s.
- **Cause.** Only a registration checked the member's state. A fetch of the file checked the certificate alone.
- **Fix.** The transport refuses every join request of a removed process.
- **Test.** `JoinTest.takesTheShardOfADrainedProcessAndGivesItBack`.
