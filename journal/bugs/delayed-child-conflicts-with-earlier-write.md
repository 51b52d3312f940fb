# A resubmitted delayed child conflicted with a write that preceded it

Found by the model-written report `core`.

**Symptom.** An order sent a child that closes an escrow after 8 s, and a carrier wrote the escrow at once. The repair dropped the child. The
resubmitted order debited the buyer, and its child then failed with a write conflict.

**Cause.** A child that never started has no position, so its writes were compared with the time of the root's first step, or with the root's position
on the key.

**Fix.** Such a child, and each of its descendants, carries the time at which it was due in the original's tree. Only writes from then on conflict
with it, and its own count at that time for other resubmitted requests.

**Cost.** One more number in `Rerun`. A write after the due time still fails the child, because its fields are unknown until it runs.

**Test.** `ResubmissionCasesTest.ordersAChildThatNeverStartedByItsDueTime` and the two tests after it.
