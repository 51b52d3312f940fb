# A delayed effect whose request has expired cannot be cancelled (open)

**Found by** a model, as a relative of `old-pending-child-cannot-be-undone.md`.

**Symptom.** A forged effect with a delay above the retention is held by a containment. A repair by principal is `done` and leaves it, and the lift executes it.

**Cause.** A repair cancels the effects of its members, and a request past the retention cannot be one.

**Not fixed; no attempt was built.** The fix for children does not carry over. A child is a request of its own, and one without a step is dropped whole. An effect is a part of a request whose writes stay, so cancelling it
would undo that request in part, such as a payout without its debit, and no plan would show that. An operator needs a way to list and cancel single effects, which does not exist.

**Test.** `ExpiredSenderTest.repairCancelsADelayedEffect` is an expected failure.
