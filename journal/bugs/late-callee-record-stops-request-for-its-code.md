# A replay removes a live request whose callee's record is just beyond the window

**Found by** the simulator, with `--all-repairs --causes`, seed 1193 on 52871b0e.

**Symptom.** A request that ran during the replay was removed as `seed_missing`, although its records had the seed. Its write was undone.

**Cause.** Each log group ends its window separately, so the caller's records were visible, and the callee's were not. The callee then counts as one without an op or a seed, and its handler does not reproduce that.
The usual reason, `record_incomplete`, is provisional: the pass is repeated when the record arrives. But the reason was `seed_missing` if the first step only used `random()`, and `not_reproducible` if another version ran.

**Fix.** `Passes` also repeats the pass for a late record if the reason concerns the code.

**Test.** `RecordVisibilityTest.lateRecordOfACalleeRefutesThatItsCodeIsUnreproducible`, for both reasons.

The simulator also found it, with `--all-repairs --causes --leader-changes`: seed 841001525 fails on 52871b0e, and passes there with this change alone.
