# A resubmitted withdrawal precedes a delayed add whose amount was forged

Found by a model-written test, on real processes and without faults. It is open.

**Symptom.** An order read an amount, and added it to a balance through a child with a delay of 3 s. Afterwards, a withdrawal debited 50 behind an `at_least`. The amount was forged, and both requests were undone and resubmitted. Nothing was listed.

| initial balance | clean amount | forged amount | expected balance | actual balance |
|---|---|---|---|---|
| 10 | 100 | 0 | 60 | 110: the withdrawal is lost |
| 1,000 | -990 | -1 | 10 | -40: the account is overdrawn |

**Cause.** With the forged amount, the check had the same result in any order. `KeyAccesses.appendCheckAccesses` orders such a check only after the adds whose first run had a positive delta.

**Failed attempt.** `appendCheckAccesses` also listed every `add` of a child request. Both balances were then right. But the plan cannot tell a forged amount from a clean one, so every check waited for the delayed debits before it.
In the simulator, four consecutive orders, each with a check and an unforged debit after 5 s, took 15.8 s instead of under 5 s. The delays add up along an account's history, as they do for consecutive reservations.
By the code, the attempt also misses a child whose first run skipped its `add` or used a forged key.

**Tests.** In `ResubmissionOrderTest`, `runsAWithdrawalAfterADelayedAddWithAForgedAmount` is expected to fail, and `waitsForNoDelayedDebitOfConsecutiveOrders` fails with the attempt.
