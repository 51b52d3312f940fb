# After two incidents, a paid effect was listed as unpaid, and an unpaid one twice

**Found by** the model-written report `incident`.

**Symptom.** An effect that the first resubmission had executed was `changed_effect` in the second. One that the first had listed was listed again, under another id.

**Cause.** The cancelled effect of the original and the executed one of its replacement counted as two. Withheld effects were not remembered.

**Fix.** `TreeEffects` omits a cancelled or compensated effect that a later run has paired. An effect on a worklist counts as attempted, because a person
may have executed it. An equal emit is then `unchanged_effect`, with the id that the worklist has.

**Tests.** `RepeatedEffectsTest.secondResubmissionRecognizesTheEffectThatTheFirstExecuted` and `*OnlyOnce`.
