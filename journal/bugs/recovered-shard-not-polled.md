# The first check after an outage ignored the recovered shard

**Found by** a model that tested the dependency check on real processes.

**Symptom.** A containment released an effect that depended on a running request, although that request's shard had been serving again for seconds.

**Cause.** A poll did not wait for a shard that had been silent, and only a response to a poll cleared that mark. No poll runs without effects.

**Fix.** Silent shards are probed every 250 ms, and each poll waits 250 ms for them.

**Cost.** While a shard is down, each check takes at least 250 ms.

**Test.** `DependencyCheckTest.pollWaitsForAShardThatHasRecovered`.
