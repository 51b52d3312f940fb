# Resubmitted requests wait for delayed children that they do not depend on

Found by model-written tests, on real processes and without faults. Both cases are regressions in speed, and are open. No wrong value was seen.

| symptom | cause | expected failure in `ResubmissionOrderTest` |
|---|---|---|
| Each transfer checked a balance, and sent a credit at once and a receipt after 5 s. Of 20 chained transfers, 6 were restored after 31 s. Before, all took 3.1 s. | If any descendant adds to a checked field, `RerunTracker` waits for all delayed children. | `waitsForNoDelayedReceiptOfATransfer` |
| A payout's delay of 30 s was forged to 100 ms. Of 20 orders that shared a counter, 2 were restored after 41 s. Before, all took 6.1 s. | `RerunTracker.onSent` waits for a started child's replacement for up to twice the original delay plus 60 s. | `waitsForNoChildWhoseForgedDelayWasUnderAMinuteShorter` |

**Failed attempt at the first case** (`35ff78a0`, reverted). A constant check did not wait for a delayed child whose original had increased no checked field. The 20 transfers took 2.1 s (one run).
A model-written test on real processes then found wrong balances, unlisted. An order sent a credit of 1 at once and a forged amount after 3 s, and a later withdrawal of 50 was resubmitted before that delayed `add`.
With 100 forged to 0, the balance was 111 instead of 61. With -990 forged to -1, it was -39 instead of 11, despite the `at_least`.
The first run of a child does not tell what its new run adds, and a wrong balance is worse than the wait. [A narrower form](withdrawal-precedes-forged-delayed-add.md) of that bug precedes the attempt.

**The second case.** Its orders read a counter that the previous one wrote, and such successors wait for the whole tree. The only code that ran without that wait [let readers precede a child with a random delay](longer-delay-releases-readers.md). No other fix was attempted.

**Further tests.** `runsAWithdrawalAfterACreditAndADelayedAddWithAForgedAmount` fails with the attempt. `runsAPurchaseAfterTheCreditThatADelayedChildSends` and `runsAPurchaseAfterADelayedCreditWithoutACounterpart` check other waits that a fix must keep.
