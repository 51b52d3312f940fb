# A held emit that was released and paid was reported as `cancelled`

**Found by** a model-run tester, on real processes.

**Symptom.** A backup has a held payout, which the original then releases and pays. The restored cluster removes its request. It reports that id as `cancelled`, and no row is open, so nobody reverses the payment.
An accepted loss of the release does the same.

**Cause.** `PairingPlanner` cancelled a held emit whose call had changed. Only an effect in the outbox was checked with `mayHaveLostAttempt`.

**Fix.** Such an emit becomes an abandoned effect under its held id, as if its release and an attempt were recorded. So it is `unknown`, has an open row, and its reconciler runs.
The effect is recorded before the emit's entry is deleted, so a crash between the two loses neither. A rerun that repeats the emit keeps its held row.

**Cost.** A person must also decide on such rows that nobody had released.

**Emits held after the backup.** Such an emit has another id in each cluster, so the first fix missed it. `Effects.mayHaveLostRelease` also asks whether the emit would wait in `backup duplicates` if it were released.
If so, it is `unknown` too, even if the original has run no repair.

**Tests.** `LostReplayTest.heldEmitWhoseReleaseIsLostIsUnknownAfterARemoval`, and `RestoredPairingTest.removalReportsAnEmitThatWasHeldAfterTheBackupAsUnknown`. `removalCancelsAHeldEmitOfARequestAfterTheRelease` checks the bound.
