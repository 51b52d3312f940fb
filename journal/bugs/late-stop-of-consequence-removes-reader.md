# A revert removed a reader of a consequence that it then stopped

**Found by** the simulator, in one of about 2,000 new seeds: `bin/simulate --all-repairs --causes --leader-changes --first-seed 295006100 --seed-count 1`, on `2b764f35`.

**Symptom.** A revert removed a request "which is not marked, and which no pass stops". Its reconciler reversed its executed transfer.
Pass 2 had stopped it for the write of a restored consequence, and pass 3 stopped that consequence as `CAUSE_CHANGED`.

**Cause.** Between those passes, `release --changed` replaced the consequence's effect, which revokes it for good. The engine followed that record, but kept the stops of the passes that had ended.
We had suspected the changes of leader, a late evaluation, and the oracle. None is involved: a plan, a release and an `apply` suffice.

**Fix.** Such a record invalidates all passes, if any of them has announced that emit (`Passes.checkReplacedEmit`). The engine that reads the record does not know the consequences in other groups, so it cannot choose a later pass.

**Cost.** A revert repeats its passes, at most once per round, while an operator releases corrections of the emits that it restores.

**Test.** `UnjustifiedRemovalTest` ran the seed, which any change of the simulator's timing could hide. It is now that scenario, with the same invariants, and with the release before the plan as its control.
