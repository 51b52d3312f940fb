# `accept-loss` failed although the group had resumed

**Found by** `AcceptLossTest.twoLostDisksStopTheClusterUntilTheLossIsAccepted`, once, on an overloaded machine.

**Symptom.** The command exited with 1 and "log group 0 has not stopped for a loss". The nodes' logs showed that the group had resumed.

**Cause.** The call was not idempotent. An attempt can take effect and still fail, as when a peer misses the reply timeout of 2 s, which is the inferred trigger.
The retry of the client or of a forwarding node then found a group that serves. If it came sooner, it made a second acceptance.

**Fix.** The stored reason of an acceptance ends with a hash of the `Untaint-Call-Id`. A node that has an acceptance of the same call sends it to all its logs and their replicas again, and returns 200.
A forwarding node creates the id if the client sent none. Any other call on a group that serves still gets 409.
The id is not a component of `LossAcceptance`, because the lineage file stores that record positionally.

**Cost.** The details of a `loss.accept` audit entry end with that hash. A caller that reuses an id for a later loss gets the earlier response, and that loss is not accepted.

**Remains.** A retry that reaches a stopped node before the first acceptance does still makes a second one, which can add an audit entry.

**Test.** `AcceptLossTest.retryOfAnAcceptedCallSucceedsAndAcceptsNoSecondLoss`.
