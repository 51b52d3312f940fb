# One slow clock freezes request times

**Found by** the model-written reports `record` and `growth`.

**How it showed.** One metadata node's clock was 10 minutes behind, another node was down, and a group's leader restarted. Its shards' ids kept one time. A selector
with `from` missed a forgery, one with `to` undid honest work, and a containment released a payout.

**Cause.** A node that had heard only two clocks used the earlier one, although two clocks that disagree do not show which is right.

**Fix.** The metadata nodes also broadcast their cluster time. A node that has never heard the third clock uses that in its place, or else the time on which the two
once agreed. Without either it has no time.

**Cost.** If a metadata node is down, another has a wrong clock, and both running ones have restarted since, no stream is granted until the clock is set or the third
node returns. Before, the cluster served with times that could be wrong.

**Test.** `ClusterClockTest`.
