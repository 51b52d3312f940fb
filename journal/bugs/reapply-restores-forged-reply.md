# A `reapply` wrote forged values back into a group that had lost nothing

**Found by** a model-run tester, on real processes.

**Symptom.** Sales in one group had read a forged rate through a callee in another, and a replay had corrected them. That other group lost the callees' records.
The `reapply` then changed all five sales back to the forged rate, and closed the rows of their payouts. Under load it changed 158. A resubmit also restored a removed request with its forged value.

**Cause.** A callee without a record looks like one that has read nothing. So it reported the original's reply, and the engine prefers a valid original to an earlier replay's result.
The callee's handler did show that its record is incomplete. But an obstacle stops a call only at a difference, and there was none.

**Fix.** `LostCallees` has two rules.

- A callee says when neither a record nor a revision has its last step. Its caller then keeps the reply that an earlier replay gave it for that input, since only a lost revision can explain another one.
  This holds in every later repair, which would otherwise repeat the fault.
- A resubmit restores a request from before an accepted loss that has callees only if its handlers run, and find each callee's records. Otherwise it stays removed, and is listed.

| rejected | why |
|---|---|
| Stop the caller | It removes honest requests that are already correct, and reverses their payments. |
| Run the callee again as a new call | A command's lost writes would return for only those requests that a repair happens to visit. |
| Rely on the callee's obstacle | No handler runs once any call of the request has one. |

**Cost.** After a loss, a resubmit leaves such a request removed if it is not resubmittable, even if it is no longer tainted. A revert keeps the corrected reply of a lost callee.

**Tests.** `LostReplayTest.callerKeepsTheCorrectedReplyOfALostCallee` and `resubmitRestoresNoRequestThatALostCalleeHasTainted`.
