# A worklist with open effects expires with the retention

**Found by** the model that fixed the worklist of an expired repair, by reading.

**Symptom.** Once the records of a repair have expired, its worklist is 410, whether or not a person has signed off its effects. Nothing announced that.

**Cause.** The worklist is computed from the history. Only the sign-offs are stored apart from it.

**Change.** The summary has `retained_until`, and the command line prints it while an effect is open.

**Still open.** The effects expire. Keeping the history for them would let one forgotten effect fill the disks, and a store of their own was not built.
The console does not show the time.

**Test.** `LateWithheldEffectTest.openEffectOutlastsTheRetention` is an expected failure.
