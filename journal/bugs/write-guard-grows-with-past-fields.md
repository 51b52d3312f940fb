# A write guard held every field that its key ever had

Found by the model-written report `core`.

**Symptom.** Resubmitting one small request never ended, or ended the shard, if its key had had very many fields, though all but two were deleted.

**Cause.** The guard had the name and the last write of each field in the retained history, and travelled in one message with those of up to 255 other
keys. The plan kept an entry for each such field too.

**Fix.** A guard has digests instead of names, and at most 100,000 fields. The oldest writes beyond that count against every field, which misses no
conflict. An answer ends once it has that many fields, and a shard keeps twice as many. The plan keeps only the fields that undone steps accessed.

**Cost.** A request can be skipped as `write_conflict` without a real one if over 75,000 fields of its key were written after it.

**Test.** `KeyWritesTest`.
