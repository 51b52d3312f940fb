# The oracle gives a new call the version of its first changed step

**Found by** the simulator, with `--all-repairs --causes --leader-changes`, seed 842005234 on ec03a113. The product was right.

**Symptom.** A replay required `allow_other_code`, which the oracle did not expect.

**Cause.** An earlier replay had added a child that slept across a deployment. The later one changed only the step after the sleep. The oracle looked the version up at that step's timestamp,
but a call has the version of its first step, which was missing.

**Fix.** `CallRun` looks the version up at the first step.

**Test.** `LaterRepairTest.newChildKeepsTheVersionOfItsFirstStepIfOnlyALaterStepDiffers`. The seed passes on ec03a113 with this change.
