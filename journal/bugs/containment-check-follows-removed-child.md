# The simulator demanded a hold for the consequence of a removed child

**Found by** the simulator: `bin/simulate --all-repairs --causes --leader-changes --first-seed 731000596 --seed-count 1`.

**Symptom.** `ContainmentInvariant` reported that a tainted effect of a consequence's child was attempted during a containment.

**Cause.** The check was wrong, and the product did what [causes](../../docs/causes.md) says. A request of the contained principal had sent a child, which emitted an effect with a reconciler.
Another repair removed that child, kept its sender, and booked the difference. The consequence arrived 3.6 s later, when its emitter was
[no longer tainted](containment-misses-reconciled-consequence.md).

`TaintBounds` leaves out the steps of removed requests, but made the child a member through the surviving `send`. That had no result until `a3c703fa` recorded the causes of
reconciled effects: only their consequences survive a removed emitter. A removed emitter that is a client's request was already no member.

**Fix.** The bounds of an epoch follow a cause only if its emitter is not removed in that epoch. That holds for possible members too, which makes their bound tighter. The product is unchanged.

**Test.** `CauseTest.containmentHoldsTheConsequenceOfAReconciledEffectOnlyWhileItsChildRequestIsNotRemoved` failed with the seed's message. It also shows that the hold returns once a revert restores the child.

**Review,** by reading, by a model that did not write the change. The check is as strict as the docs. Without a reconciler, a removed emitter's consequence is removed or refused, so it has no steps in these bounds.
With one, `causes.md` lets its effects run once a repair has cleaned the emitter. An attempt before that repair's commit is still judged by the earlier epoch, in which the emitter is a member.
The bounds follow no pair, as before. So they demand no hold if a removed emitter's reconciled effect is `unchanged` because another tainted request now makes the emit. What the product does then was not tested.
