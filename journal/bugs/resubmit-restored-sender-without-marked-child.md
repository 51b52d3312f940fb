# A resubmit restored a timer's debit without its credit, and did not ask

**Found by** a model-written test of the [confirmation for marked children](range-marked-honest-timer.md).

**Symptom.** An honest timer read a forged value, debited, and sent the credit. A removal by `from` took both, so it did not ask. The resubmit restored only the debit, with "0 lost".

**Cause.** The count and the list looked only at the repair's own members. The credit stayed removed by the earlier repair, so it was none.

**Fix.** Both also take a child that an earlier range keeps removed, if this repair restores its sender. Restoring the child too was rejected, since the unreverted selector still calls it forged.

**Cost.** For a repair that restores a request, `marked-children` looks up the marked requests of the earlier repairs.

**Test.** `MarkedChildrenTest.resubmitOfTheSenderNeedsAConfirmationForItsMarkedChild`. `ConfirmationCheck` allows these children in the count, but does not require them.

## What is left

The list does not read revisions, so it may also have a child that the restored sender no longer sends. The count omits that child.
