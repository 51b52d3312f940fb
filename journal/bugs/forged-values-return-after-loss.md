# Forged values returned after an accepted loss

**Found by** `RandomReplayLossTest`, a model-written simulator test, and the last two rows by a model that read their code. None was repeated on real processes.

| what returned | frequency |
|---|---|
| A resubmit restored a child with the forged input that its lost sender had given it. | 29 of 100 seeds with a removal, with the next row |
| A resubmit restored a callee with the forged input of its lost caller. | also 1 of 400 seeds with a replay |
| The `reapply` gave a caller the forged reply of its lost callee, when the caller's input returned to its original one. | 1 of 400 seeds with a replay |
| A resubmit restored a consequence whose emitter was lost. | |
| The revert of a later removal restored a caller with the forged reply that an earlier replay had corrected. | |

**Cause.** One end of a message had lost its records, and the other end took the original message as clean. [The first fix](reapply-restores-forged-reply.md) covered only a root's replies, and only an unchanged input.

**Fix.** `LostCallees` stops a request that would return to a message whose sender may be lost.

- A restored call from before a loss stays removed unless the call that gave it its input shows itself in the pass: a caller or a sender by its binding, an emitter by announcing the emit. It is listed as `record_incomplete`.
- The check of replies covers callees as well as roots, and also a revert while another removal or replay is not reverted. The revert of the only one restores everything.
- A revised caller of an unrecorded callee stops unless its base has a reply to that input.

**Cost.** After a loss, such a resubmit or revert loads the callers of all restored callees, and announces all their emits.
It leaves a request removed that has lost its sender, or that has callees and cannot run again, even if it is no longer tainted.

**Tests.** The resubmits and reverts of `LossLimitsTest`, its `callerThatReturnsToItsOriginalInputGetsNoForgedReplyOfALostCallee`, and `CauseTest.resubmitRestoresAConsequenceOnlyIfItsEmitterIsNotLost`.
`RandomReplayLossTest` now also resubmits removals, and passes 600 seeds.

## The second resubmit

**Found by** a model-run tester, on real processes. The first resubmit stopped a child and a consequence. A second one, or the revert of an unrelated repair, restored both with the forged input.

**Cause.** The check applied only while the sender or emitter was removed. The first resubmit restores a lost one, since it has no record that could stop it.

**Fix.** `EarlierRepairs.wereRemovedTogether`: the check also applies if the repair that restored the sender or emitter left the request removed.
"Was ever removed" was rejected: it would also stop the consequences of emitters that an old revert had restored together with them.

**Cost.** An emitter that is already restored announces nothing. So after a loss, a consequence that stayed removed when its emitter returned stays removed until every repair is reverted, even if the emitter is not lost.

**Tests.** `LossLimitsTest.laterRepairsRestoreNoChildWhoseLostSenderHasGivenItAForgedInput`, and the second resubmit of `CauseTest.resubmitRestoresAConsequenceOnlyIfItsEmitterIsNotLost`.
The expected failure `CauseTest.revertAfterALossRestoresAConsequenceWhoseEmitterWasRestoredEarlier` shows the cost.
