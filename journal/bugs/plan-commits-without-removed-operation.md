# A plan committed although a deployment had removed its operation

- **Found by** a model's reading of the fixes, and reproduced in the simulator.
- **Symptom:** A plan was traced, a deployment removed an operation, and the plan was applied. It committed. A tracer that starts again after the commit needs the operation.
- **Cause:** The feed started from the value that the previous owner had evaluated, so the new owner never saw the operation.
- **Fix:** A feed that restarts before the commit discards the shard's evaluated values. An encoded compensation always has all its operations.
- **Left:** A deployment before a field's first compensation, or after the commit, goes unnoticed. The repair may then wait for the operation after the commit.
- **Cost:** After a failover before the commit, the new owner executes the surviving operations again.
- **Test:** `OperationEvaluationTest.commitsNoPlanWhoseOperationADeploymentHasRemovedSince`.
