# A split that long calls blocked named its healthy new shard

- **Found by** a model tester, with commands of 9 s that always overlapped.
- **Symptom.** Between two attempts, `cluster layout` said "waiting for the new shard" in 180 of 214 samples, instead of naming the running calls.
- **Cause.** A new shard that has caught up polls by repeating its fetch. `Recovery` took the time until the next record as that page's latency, so its interval grew to 8 s. Its store counts as current for only 1 s after a poll.
- **Fix.** After an empty page, the prefetch polls every 500 ms, and measures the latency from the next poll. Owners and standbys fetch as before.
- **Not chosen:** naming the calls after any aborted attempt. That would hide a new shard that is down.
- **Cost.** The next attempt now starts after its pause of 4 s, and not at some later poll. So a blocked split of a rarely written shard holds calls as often as that of a busy one.
- **Test.** `GrowthTest.splitOfARarelyWrittenShardNamesTheNewShardOnlyIfThatIsDown`.
