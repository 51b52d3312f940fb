# A restored cluster reported a held child as cancelled, which the original may have run

**Found by** a model, from reading, and then shown by a test.

**Symptom.** A backup had two held children. The restored cluster removed their request, and their rows closed with `later_status: cancelled`. The original could have released them, and paid.

**Cause.** A held emit's end consults the `Fork`, but a dropped child was always `cancelled`.

**Fix.** If a repair after the backup drops a held child that was due before the release, its row gets `later_status: unknown`, and stays open until it is signed off. Before the release, that is every such child.
The log node decides that when it builds the worklist, from the forks and the backup's epoch. So no record changes, and a child that was dropped before the backup stays `cancelled`.

**Cost.** The row is on the worklist that held the child, and not on the removal's. It stays open if a revert holds the child anew.
A row that is signed off before the release, and is due after it, becomes `cancelled` then and opens once more.

**Test.** `RestoreForkTest.effectsOfTheBackupsHeldChildrenWaitAfterLaterRepairs`.
