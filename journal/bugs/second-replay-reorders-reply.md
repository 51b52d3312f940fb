# After a restart, a second replay reordered the first one's reply

**Found by** a model tester, on real processes. It was a gap in [restoring the recorded reply](rerun-reply-in-new-hash-order.md).

**Symptom.** A first replay changed a callee's reply with a `HashMap<Currency, Long>`. After a restart, a second replay ran the callee again, with an equal reply.
It listed the response as changed, moved the write of a caller that used the first entry, and paired the effects of the entries anew.

**Cause.** A rerun's output could get the original's bytes, but not those of the last replay, with which the second one compares it.

**Fix.** `Predictions.baseOutput` has the last replay's output. A rerun gets these bytes if only its hash order is another. Members with a default value count in that comparison, since they may be the entries of a map.

**Cost.** The task of a call that was replayed before also carries that output, if it has several entries. A task that would exceed `TaskItem.MAX_BYTES` omits it, so such a reply can still change its order.

**Test.** `ReplayedReplyOrderTest.secondReplayKeepsTheReplyOfTheFirstUnlessItChanges`.
