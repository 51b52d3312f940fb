# After a forged low price, a resubmitted purchase ran before its deposit

Found by a model-written test, on real processes and without faults. It is partly fixed.

**Symptom.** A price was forged from 50 to 1. Each account had 10, got a deposit, and bought. In the resubmission, 4 of 20 purchases ran before their deposit and did nothing, unlisted.

**Cause.** The plan omitted an `at_least` that the undone adds could not change. It used the first run's threshold, which came from the forged value.

**Fix.** Such a check is ordered among the adds that increased its field, including those of delayed children. These edges skip no request, and are ignored first on a cycle.

**Cost.** Such checks and adds no longer run concurrently, and each has an entry in the plan. `PlanEntry` gains `CheckAccess`. [Reservations with a delayed release are slower](check-edges-serialize-reservations.md).

**Open.** Such a check is not ordered among debits, so a later purchase can take the balance of an earlier one. Ordering them would run all orders of one item one at a time, and was not attempted.
The check also runs if its deposit is skipped, or on a cycle, and before the delayed add of a request on a cycle.

**Tests.** In `ResubmissionOrderTest`: `runsAPurchaseWithAForgedPriceAfterItsCredit` and `skipsNoRequestOnACycleOfConstantChecks`. `givesTheBalanceToTheFirstOfTwoPurchasesWithAForgedPrice` is expected to fail.
