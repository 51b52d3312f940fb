# Resubmitted requests wait for delayed children that they do not depend on

Found by model-written tests, on real processes and without faults. Both cases are regressions in speed, and no wrong value was seen. The first is fixed.

| symptom | cause | test in `ResubmissionOrderTest` |
|---|---|---|
| Each transfer checked a balance, and sent a credit at once and a receipt after 5 s. Of 20 chained transfers, 6 were restored after 31 s. Before, all took 3.1 s. | If any descendant added to a checked field, `RerunTracker` waited for all delayed children. | `waitsForNoDelayedReceiptOfATransfer` |
| A payout's delay of 30 s was forged to 100 ms. Of 20 orders that shared a counter, 2 were restored after 41 s. Before, all took 6.1 s. | `RerunTracker.onSent` waits for a started child's replacement for up to twice the original delay plus 60 s. | `waitsForNoChildWhoseForgedDelayWasUnderAMinuteShorter` |

**Fix.** A constant check does not wait for a delayed child that replaces a started one, if none of the requests that it may replace added to a checked field, directly or through a descendant.
It still waits for a child without a counterpart, or with over 4 possible ones. The 20 transfers take 2.1 s (one run).

**Cost.** The message `Answer.Sent` gains a component, within protocol version 7. If only the new run of such a child adds to the checked field, the check can precede it, as it does if no descendant of the first run added.

**Open.** The second test is expected to fail. Its orders read a counter that the previous one wrote, and such successors wait for the whole tree. The only code that ran without that wait [let readers precede a child with a random delay](longer-delay-releases-readers.md). No other fix was attempted.

**Further tests.** `runsAPurchaseAfterTheCreditThatADelayedChildSends` and `runsAPurchaseAfterADelayedCreditWithoutACounterpart` check the waits that remain.
