# An effect that an earlier release had repeated was open on two worklists

Found by the model-written report `operator4`, on real processes. It is fixed, except where the records do not identify the effect.

**Symptom.** Under schema version 4 or earlier, a request that had paid was undone and resubmitted. After an upgrade, the payment's row had `repeated: false`, although the restored request relied on it.
If a second repair undid that request, the payment was open on both worklists, the second time as `undone_effect` with an id that was never executed.

**Cause.** Those releases recorded an `unchanged_effect` with the id of the new emit, and so does a later resubmission of such a request. `Repetitions` took it for the id of the earlier effect.

**Fix.** When a worklist is built, `EffectAliases` maps such an id to an effect of the original or its descendants with the same service, type and payload, or else to the only such effect of any request. Sign-offs of the other id still count.

**Open.** A repetition's record names only the original, and an effect's record only the emitting request. The descendants are in the repeating step, from schema version 4 on and until it expires. If they are unknown and two requests have
equal effects, the retained records are the same whichever of the two is the descendant. A guess could mark a forged payment as needed, so the id stays unmapped. For schema version 3 within the retention, the original's sends would tell; that was not attempted.
A repair's list `effects` and `resubmission/withheld` still show the recorded id.

**Cost.** Each build of a worklist reads the repetitions once more. If one has such an id, or repeats an effect within 1 s, it also reads the effects of all repairs up to that one. The time was not measured.

**Tests.** `EffectAliasesTest` and `WorklistViewTest.signOffOfAnAliasCoversItsEffect`. `selectsAmongEqualEffectsWithoutTheDescendants` is expected to fail. Data of `346f68fe` was checked through three repairs on real processes.
