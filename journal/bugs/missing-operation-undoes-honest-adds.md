# A trace without a deployed operation undoes honest adds

**Found by** a model-written test of the fixes.

**How it showed.** A repair was created while a rollback had removed an operation. It waited for the operation, and then undid ten honest adds that followed it.

**Cause.** The shard answered an evaluation with a missing operation like one that throws, so every later observation of the field counted as different.

**Fix.** The result names the missing operation. The tracer repeats the request until a deployment brings it back, and the status names it.

**Cost.** A plan is `blocked` too if a request has observed the result of such an operation, even if the field was overwritten later. `Evaluation.Result` has one more component.

**Test.** `OperationEvaluationTest.waitsForAnOperationThatADeploymentRemoved`.
