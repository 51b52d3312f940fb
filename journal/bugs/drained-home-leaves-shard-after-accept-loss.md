# A shard stayed without an owner after `accept-loss`

- **Found by** `RandomLossTest`, in one of 500 seeds.
- **Symptom:** A shard's home process was drained and kept running. Log group 0 lost all its data, and the loss was accepted. No process opened the shard's stream again.
- **Cause:** The empty table assigns each shard to its home without an entry, and a process took only the shards of the entries that it received. The standbys cannot follow a stream that was never opened.
- **Fix:** After each change of the table, a process also checks the assignment of its home shard.
- **Test:** `AssignmentTest.drainedHomeTakesItsShardBackAfterTheAssignmentsAreLost`.
