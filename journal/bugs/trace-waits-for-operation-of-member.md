# A trace waited for the operation of a request that it would undo

- **Found by** a model's reading of the fixes, and reproduced in the simulator.
- **Symptom:** A repair stayed `blocked` on a removed operation, although another log group had found that its request was a member.
- **Cause:** A tracer did not run while an evaluation was pending, so it never took the member that made the evaluation unnecessary.
- **Fix:** A response that lacks an operation cancels the evaluation. The tracer continues after 500 ms, and requests it again if it is still needed. Those retries do not count as progress.
- **Cost:** Other fields are folded meanwhile, ahead of the waiting one, so members join less exactly in time order.
- **Test:** `OperationEvaluationTest.needsNoOperationOfARequestThatJoinsLater`.
