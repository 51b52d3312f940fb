# A move into a group that once accepted a loss ends a change feed

**Found by** a model-written test. An intact stream moved into such a group, and its consumer got 410 although nothing was lost. By the code, a split does the same.

**Cause.** A cursor carries the time of its stream's last accepted loss. `StreamLineages.getLossMillis` includes the group's acceptance, also for a stream that arrived after it.

**Fix.** Open. The consumer exports the state again, as the error says.
Ignoring each acceptance from before a stream's arrival was considered, and not built. A group that is restored to the middle of a move might receive the stream again, without the writes that followed the move.
Its consumers must then get 410, so a fix has to tell whether the move began after the acceptance.

**Test.** The expected failure `FeedAfterLossTest.feedContinuesAfterAMoveIntoAGroupWithAnEarlierLoss`.
