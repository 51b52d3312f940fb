# A time range removed what an honest timer had sent

**Found by** a model-written test of the unchanged product.

**Symptom.** A seller shipped before the theft of the token. The timer fired afterwards, and sent the credit. `--principal --from` removed the credit as forged, with "0 lost".

**Cause.** A child has its root's principal and its own time. Judging it by its root's time was rejected: the attacker may have planted the timer earlier, and no record tells which.

**Fix.** A repair counts the children that a range marks while their sender is kept, and commits only with `allow_marked_children`. The list `marked-children` has each with its root, which a new plan can exclude.
It tests the sender, not the root: if a request between them is removed for another reason, the range decides nothing. A selector without `from` needs no confirmation, since it calls all of the principal's requests forged.
The search counts a child at its recorded send. The first version counted at the child's root call, which the engine never loads for a pending child. New and released children, and earlier repairs' ranges, are counted there.

**Cost.** 64 bytes per such child during a repair, one finding and one confirmation.

**Test.** `MarkedChildrenTest`. `ConfirmationCheck` bounds the count in the random runs.
