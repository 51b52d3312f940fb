# The simulator checked the change feed before every log group had the layout

Found by CI: `bin/simulate --scale growing --replay 527` reported `s0/k3 has {a=5, b=-1}, but its changes yield {a=91}`, and the same for four other keys.

**Cause.** The leader of log group 2, which held no stream, crashed at 12.5 s. A move from group 0 to group 1 committed at 12.77 s, and the run was checked at 13.4 s,
before group 2 had a leader again. `ChangeFollower` reads no page while the groups' layouts differ, so its cursor stayed at an early position, and `ChangeFeedInvariant`
took that for the end of the feed. `Simulation.finish` waited for the transfer, but not for the groups that take no part in it. The feed and the store were correct.

**Fix.** A log group with an outdated layout counts as unfinished work. The comparison is unchanged, and a group that never receives the layout now fails the run with
"no convergence". The product is unchanged.

**Test.** `GrowthTest.changeFeedIsCompleteOnceALaggingGroupHasTheMove` withholds a move from a third group for 3 s. Without the fix, it fails with `its changes yield {}`.
