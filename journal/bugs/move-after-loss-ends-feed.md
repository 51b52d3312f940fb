# A move into a group that once accepted a loss ended a change feed

**Found by** a model-written test. An intact stream moved into such a group, and its consumer got 410 although nothing was lost. By the code, a split does the same.

**Cause.** A cursor carries the time of its stream's last accepted loss. `StreamLineages.getLossMillis` included the group's acceptance, also for a stream that arrived after it.

**Fix.** The group's acceptance no longer counts for a stream whose transfer began after it. The time of arrival would not do: a group that is restored to the middle of a move can receive the stream again, without the later writes.
A resumed group has followed every transfer that had begun, so `FinishResumption` records the next transfer id as the first intact one. The command carries it, since a replica that applies an older log must agree with one that loads a checkpoint.
The same time decides which effects are `unknown` and which repairs need `allow_history_gaps`, so those are exact for such a stream too.

**What remains.** An acceptance by an earlier release has no such id. A later move into that group still gives 410, once.

**Test.** `FeedAfterLossTest`, with losses at six times during and after the move. Its `feedContinuesAfterAMoveIntoAGroupWithALossOfAnEarlierRelease` is expected to fail.
