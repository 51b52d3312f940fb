# After an accepted loss, a callee that had run twice defeated replays

**Found by** a model-written test, on real processes.

**Symptom.** A group lost a child's run, so the child ran again under its id, and its callee in another group had two records of one step.
A replay was then cancelled as a whole, or it was `done` and left a forged amount in a balance.

**Cause.** The engine refused two records of one step. If it met the callee through one record that was a whole call, it never looked for the other.

**Fix.** The steps of both runs form one call without replies. Its request stops as `record_incomplete` if it sees a difference, and the removal covers both runs.

**Cost.** One lookup in the request index for each affected callee of a resumable request. We did not measure it at full size.

**What is left.** A callee that only the lost run has called is unknown to its caller, and keeps its steps unless it sees a difference itself. Two runs of one call on different keys of one group still refuse the replay.
`LossLimitsTest.replayCorrectsACalleeThatOnlyALostRunHasCalled` is expected to fail. The refusal has no test.

**Test.** `ReplayEngineTest.stopsAChildWhoseCalleeHasRunTwice`.
