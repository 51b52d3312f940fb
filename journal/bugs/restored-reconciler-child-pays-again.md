# A reconciler's child pays again in a restored cluster

**Found by** a model, in [the design](../restore-is-a-fork.md#left), and then shown by a model-written test with two clusters of the test kit. It is open.

**Symptom.** A payout's reconciler sends a child, which emits a refund. The original removes the payout's request after a backup, and pays the refund. The restored cluster removes the same request.
After `release-effects` it pays the refund under another id, without a row in `backup duplicates`.

**Cause,** by reading. `Fork.addOriginalMillis` gives a child the original's time only if it descends from a request of the backup, or if a repair has added it. A reconciler is a new request of the restored cluster.

No fix was attempted.

**Test.** `RestoredPairingTest.effectOfAReconcilersChildWaits` is expected to fail. The test with two clusters took about 18 s on a busy machine, and is not in the build.
