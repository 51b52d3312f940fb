# A restored deadline fires before the undone payment that had met it (open)

**Found by** a model-written test of real processes.

**Symptom.** An order sent a deadline of 20 s, and was paid at once. A repair undid both, and dropped the deadline. In a resubmission at 1 request/s, the new deadline ran before the payment, and expired the order. Nothing was listed.

**Cause.** A dropped child has no accesses, so the plan orders nothing before it. Its delay counts from the new `send`, whatever the resubmission's progress.

**Failed attempt.** The inbox deferred every such child while its resubmission ran. That fixed this case, but the deferred children then lost the order of their delays:
a deadline of 6 s ran before a dropped payment of 4 s, which works today.

**Tests.** In `LateRestoredChildTest`, `deadlineFollowsAnUndonePayment` is expected to fail. `deadlineFollowsADroppedPaymentWithAShorterDelay` failed with the attempt.
