# Signed rows of held work did not reopen, so it was paid twice

**Found by** a model-written test of the unchanged product.

**Symptom.** A held emit that a later repair paired with an executed effect kept its `held` row. The row of a held child vanished with its sign-off when a later repair dropped or replaced the child.

**Cause.** The pairing dropped the held id, so no event had it. A child's row was read only from the shard's table.

**Fix.** The pairing that ends a hold keeps the held id. A child that leaves the table gets a `HeldChildResolved` record, which has its row and its event.
Indexing `SendHeld` instead would miss the children of the earlier release, and let a row that is still held expire.
A row that `76ec455c` has already paired or dropped has no such record.

**Cost.** A held child's input is written once more, and counts towards the 16 MiB of retained worklist records.

**Test.** `HeldWorklistTest.signedRowsOfHeldWorkReopenWhenALaterRepairPairsOrDropsIt`.
