# A replay that continued across an accepted loss stopped a log replica

**Found by** a model-run tester, on real processes. It came with the successors of failed engines.

**Symptom.** A replay was planned, a group was rolled back, and the loss was accepted. That group's engine failed with a `NullPointerException`, its replica restarted, and the repair was cancelled.

**Cause.** The coordinator took the resumed group's leader for an ordinary successor. The other engines sent it the bindings of calls whose records it had lost.

**Fix.** An engine's setup has the time of the last accepted loss, and a run ends when that time rises. A new coordinator continues only a run with the same setup, so it needs no rule of its own.

**Cost.** Such a replay starts again.

**Test.** `LostReplayTest.planIsComputedAnewAfterALoss`, also with a change of the coordinator.
