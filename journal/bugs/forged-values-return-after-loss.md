# Forged values return after an accepted loss

**Found by** `RandomReplayLossTest`, a model-written simulator test. None was repeated on real processes. All three are open.

| what returns | cause, by reading | frequency |
|---|---|---|
| A resubmit restores a child with the forged input that its lost sender gave it. | `LostCallees.mayHaveLostTaint` covers only roots that have callees. The child's own records show no difference. | 29 of 100 seeds with a removal, with the next row |
| A resubmit restores a callee with the forged input of its lost caller. | The same. | also 1 of 400 seeds with a replay |
| The `reapply` gives a caller the forged reply of its lost callee, without an operator's action. | `keepCorrectedReply` needs the input of the lost replay. If the caller's input returns to its original one, so does the reply. | 1 of 400 seeds with a replay |

In all three, one end of a message has lost its records, and the other end takes the original message as clean.

**Tests.** In `LossLimitsTest`, as expected failures: `resubmitRestoresNoChildWhoseLostSenderHasGivenItAForgedInput`, `resubmitRestoresNoCalleeWhoseLostCallerHasGivenItAForgedInput` and
`callerThatReturnsToItsOriginalInputGetsNoForgedReplyOfALostCallee`. Until the first two pass, the random test resubmits only replays. Its seeds 488 and 570 showed the last two.
