# A revert removes a reader of a consequence that it then stops

**Open.** **Found by** the simulator, in one of about 2,000 new seeds: `bin/simulate --all-repairs --causes --leader-changes --first-seed 295006100 --seed-count 1`, on `2b764f35`.

**Symptom.** The second repair removes request 264543238759647233, "which is not marked, and which no pass stops". Its reconciler reverses its executed transfer of 45. The report lists the request as `REQUEST_FAILED`.

**What the transcript shows.**

1. A callee of the consequence 264543197789683712 adds 5 to the field `d` of `s0/k3`. The first repair removes that.
2. In epoch 1, a callee of the request scans that key, and finds no `d`. The request ends with `OUTCOME_UNKNOWN`, so it cannot be rerun.
3. In pass 2 of the second repair, the engine has `d = 5` for that scan, and stops the request.
4. In pass 3 it stops the consequence as `CAUSE_CHANGED`. So the corrected history has no `d` there, but a stop is final.

No pass of the oracle stops the request.

**Suspected cause, not confirmed.** The engine stops the consequence too late. The requests that pass 2 stops are all younger than the consequence, so they should not be what changes its cause.
It is also not ruled out that the oracle is wrong about which writes of a stopped consequence a pass sees. Nobody has checked whether 0.3.0 has the bug, or whether it needs a change of leader.

**Fix.** None has been tried: it was found minutes before a release.

**Test.** `UnjustifiedRemovalTest` runs the seed, and is expected to fail. Any change of the simulation's events can hide the failure, so replace it with a scripted test.
