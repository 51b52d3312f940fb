# The Apply dialog did not offer a confirmation that a stopped shard required

**Found by** a model-written test in a browser.

**Symptom.** With a shard down, the dialog of a replay had no checkbox for compensations, and the apply stopped for that confirmation. A second dialog waited for the shard.

**Cause.** A shard that is down cannot report its effects, so it requires `allow_compensations` if the repair could hold work. Only a staging round counted such shards, and the summary had the plan's counts.

**Fix.** The summary's `required_confirmations` count the shards that have not answered its preview. The dialog and the command both read them.
The apply itself still leaves the decision to the cutover, since the shard may be back by then.

**Remains.** A shard that stops after the dialog's preview can still stop the apply, as any change of the counts can.

**Test.** "offers the confirmation that a stopped shard requires, and commits with it" in `replay.test.js`.
