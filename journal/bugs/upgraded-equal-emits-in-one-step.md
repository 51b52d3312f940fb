# After an upgrade, the second of two equal, executed effects of one step is listed as changed

Found by a model-written script, on real processes. It is open.

**Symptom.** A step pays twice with one payload, and `346f68fe` resubmits its request. After an upgrade, a second repair and its resubmission, the worklist has the second payment as `undone_effect`, and its repetition as `changed_effect`.
Nothing is executed twice, but a person who acts on only one of the rows pays too much or too little.

**Cause.** Schema version 4 has stored the earlier effects as a set, without ids, so both payments are one entry. A step pairs that entry with one emit.

**Failed attempt.** `EffectRule` and `TreeEffects` counted equal entries. The script still failed, because the count was never stored.

**Possible fix.** The footprint could take the effects from the old run's `unchanged_effect` records. It must then omit the entry without an id, or an additional equal emit would be dropped unlisted.

**Test.** `EffectRuleTest.recognizesEachOfTwoEqualEffectsOfSchemaVersion4` is expected to fail. It has the rule's present input, which such a fix would change.
