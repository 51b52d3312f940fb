# A reconciler's child pays again in a restored cluster

**Found by** a model, in [the design](../restore-is-a-fork.md#left), and then shown by a model-written test with two clusters of the test kit.

**Symptom.** A payout's reconciler sends a child, which emits a refund. The original removes the payout's request after a backup, and pays the refund. The restored cluster removes the same request.
After `release-effects` it pays the refund under another id, without a row in `backup duplicates`.

**Cause.** `Fork.addOriginalMillis` gives a child the original's time only if it descends from a request of the backup, or if a repair has added it. A reconciler is a new request of the restored cluster.

**Fix.** If the reconciled effect or its request precedes the release, the reconciler's ancestry gets the backup's time as the original's earliest start (`Fork.findReconcilerMillis`).
Its descendants inherit that time, so their effects wait in `backup duplicates` if their delays end before the release.

**Cost.** These effects also wait if the original has run no repair, however late the restored cluster runs its own.

**What remains.** The reconciler is not marked if both the effect and its request got their ids after the release, as a late recurring job's do, or the effect did and the request is a child that a replay has added.
The original may have run and reconciled the same work. `RestoredPairingTest.effectOfAReconcilersChildWaitsIfTheReconciledRequestRanLate` is expected to fail. The case of a replay's child is known only by reading.

**Test.** `RestoredPairingTest.effectOfAReconcilersChildWaits` fails without the fix. `reconcilerOfARequestAfterTheReleaseHoldsNoEffect` checks the bound. The test with two clusters took about 18 s on a busy machine, and is not in the build.
