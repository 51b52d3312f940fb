# A silent metadata node's stale clock offset hides a forgery

**Found by** a model tester on real processes, in one load run and then with a script. `76ec455c` has it too.

**Symptom.** A removal ends `done` and misses an acknowledged forgery, although two of the three metadata clocks are right at every instant, as [the guarantees](../../docs/guarantees.md) assume.
Node A's clock is ahead and is corrected while A is cut off. Then B's clock is ahead. The repair warns that the principal is still active. Effects and children also run early.

**Cause.** `ClusterClock.findMillis` keeps a silent source's last offset for ever. So the stale A and B win the median, and the request ids lie beyond the selector's end.

**Proposed fix.** Treat a source that has been silent for some seconds like one that has never been heard, and let the last agreed time decide between the other two.
That time must itself be right, although A's stale offset has agreed with B. No fix was attempted, since no tester could have checked it in time.

**Test.** `StaleClockOffsetTest.ignoresTheStaleOffsetOfAPartitionedNode` is expected to fail. It shows the wrong cluster time, and runs no removal.
