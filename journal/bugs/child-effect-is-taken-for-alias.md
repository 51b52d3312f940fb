# A child's effect was taken for an alias of its parent's

Found by the model-written report `resubmit6`, on real processes. It was a regression of [the fix for aliases](upgraded-repetition-has-wrong-effect-id.md).

**Symptom.** A command and its child made equal payments, and the command's new run repeated both within 1 s. The child's payment was not `repeated`, and a sign-off of its id left it open.

**Cause.** `EffectAliases` mapped each recent id that was not among the original's known effects. A new run has no list of the original's descendants.

**Fix.** The id of an effect that the run can have repeated is never an alias, whichever request emitted it.

**Test.** `EffectAliasesTest.keepsTheIdOfAChildsEffectThatEqualsItsParents`.
