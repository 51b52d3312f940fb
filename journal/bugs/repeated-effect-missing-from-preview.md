# A repair's preview and list omitted the effects that its requests had repeated

**Found by** a model, in a review of `repeated-effect-missing-from-second-worklist.md`.

**Symptom.** The plan for a resubmitted order showed no effects, although the order relied on an executed payout. Only the worklist had it, after the repair.

**Cause.** Both were built from the members' ops, and a withheld emit is none.

**Fix.** `ChangeScan` also lists the members' `Withheld` records, as `unknown` with `"withheld": true`, because a person may have executed or reversed those effects.

**Cost.** A scan of the records that earlier repairs have written since the first member.

**Test.** `UndoneWithheldEffectTest.effectsOfARepairIncludeThoseThatItsRequestsHaveRepeated`.
