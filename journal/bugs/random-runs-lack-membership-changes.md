# The random runs had no accepted loss, spare, retirement or joined process

**Found by** the model-written report `design`.

**Symptom and cause.** 200,000 seeds passed while testers lost confirmed data with these features. Only scripted tests used them, so they never met a move or a repair.

**Fix.** Three random tests combine them with faults. They found four bugs: [a skipped repair](move-skips-reapplied-repair.md), [an interrupted child](aborted-split-interrupts-finished-child.md),
[a drained home](drained-home-leaves-shard-after-accept-loss.md) and [a failed repetition](retirement-fails-repeated-call.md). The product pays nothing for this.

**Tests.** `RandomLossTest`, `RandomMembershipTest` and, for spares, `RandomReplacementTest`.
