# Resubmitted requests wait for delayed children that they do not depend on

Found by model-written tests, on real processes and without faults. Both cases are regressions in speed, and are open. No wrong value was seen, and no fix was attempted.

| symptom | cause | expected failure in `ResubmissionOrderTest` |
|---|---|---|
| Each transfer checked a balance, and sent a credit at once and a receipt after 5 s. Of 20 chained transfers, 6 were restored after 31 s. Before, all took 3.1 s. | If any descendant adds to a checked field, `RerunTracker` waits for all delayed children. | `waitsForNoDelayedReceiptOfATransfer` |
| A payout's delay of 30 s was forged to 100 ms. Of 20 orders that shared a counter, 2 were restored after 41 s. Before, all took 6.1 s. | `RerunTracker.onSent` waits for a started child's replacement for up to twice the original delay plus 60 s. | `waitsForNoChildWhoseForgedDelayWasUnderAMinuteShorter` |
