# `accept-loss` failed although the group had resumed (open)

**Found by** `AcceptLossTest.twoLostDisksStopTheClusterUntilTheLossIsAccepted`, once, on an overloaded machine.

**Symptom.** The command exited with 1 and "log group 0 has not stopped for a loss". The nodes' logs showed that the group had resumed.

**Cause**, inferred. A peer missed the reply timeout of 2 s, so the call got 503 although the acceptance took effect. The client's retry then got 409.

**Not fixed.** No fix was attempted, and no test reproduces it.
