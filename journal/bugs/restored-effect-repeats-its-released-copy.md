# A restored cluster paid an effect that the original had released under another id

**Found by** a model tester, on real processes.

**Symptom.** A delayed payout was pending in a backup. The original cancelled it in a removal, reverted that, and released the held emit, which has a new id.
After the restore and `release-effects`, the payout ran under its first id, which the receiver had never seen. `backup duplicates` was empty.

**Cause.** `Fork` assumed that the original can execute an effect of the backup only under the same id.

**Fix.** An effect of the backup that has no attempt record, and is due before the release, waits in `backup duplicates`.
For the same reason, each worklist row of a restored cluster with an unknown outcome has `may_have_other_id`, so no bulk release attempts it.

| option | verdict |
|---|---|
| Release an emit under the id of the equal, cancelled effect | Rejected by reading. Pairings, worklist rows and revoked causes are keyed by that id, a release promises a new one, and the original may run an earlier release. |
| Hold only delayed effects | It misses those that a containment or a backlog has kept pending. |
| Hold them only if the original has run a repair | The restored cluster cannot know that. |
| **Hold each without an attempt record** | It needs no new record, and `--execute` keeps the first id. |

**Cost.** Most originals run no repair after their backup, and these effects then wait needlessly: an operator must execute them, also after the lift of a containment that held them. They used to run at the release.

**Test.** `RestoreForkTest.effectsOfTheBackupWaitSinceTheOriginalMayHaveReleasedThemUnderOtherIds` and `ForkTest.effectOfTheBackupHasADuplicateIfItWasDueBeforeTheRelease`.
`restoresABackupOfAnEarlierRelease` now executes its delayed effect by a decision.

## What is left

An effect whose attempts were failing at the backup is attempted again. The original can have ended those attempts in a repair, and an operator can have signed it off with `--not-executed` and released its emit.
Holding it needs a new record, since the attempt record is also that of the decision to execute. It would also hold every effect that was in flight at the backup. That was not built.

`DivergedClusterTest.failingEffectOfTheBackupRepeatsNoPayoutThatTheOriginalHasReleased` is expected to fail.
