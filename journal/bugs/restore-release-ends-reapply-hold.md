# The release after a restore ended the wait for a `reapply`

**Found by** a model-written test. The forged amount was paid. No status had shown that wait.

**Cause.** One command ended both holds, and the status read only that of the restore.

**Fix.** Only `--without-reapply` ends that wait. Letting a second call end it would have made a retry unsafe. `effects_held` and its alert cover both holds.

**Test.** `LostReplayTest.effectsWaitForTheReapplicationOrARelease`.
