# A slow shard cost a replay a dozen rounds, and three of its round trips per hold

**Found by** a model-run tester, in the run at full size: 13 staging rounds that each waited for a few shards, and a hold of 2.6 s.

**Symptom.** With one shard whose messages take 250 ms longer, a simulated replay ran 13 staging rounds, raised its throttle, and then held all commands for 767 ms.
If that shard also had a chain of live writes, the rounds alternated between 250 and 1,260 ms, and the replay had not ended after 200 s.

**Cause.** Only a removal fenced after two rounds that had mostly waited for shards. A replay took each long round for a backlog, and a shorter round reset its count of slow ones.
Its fenced round also waited until every shard had confirmed the cutover's timestamp, after the drain and the fence had each waited for all of them.

**Fix.** The removal's rule applies to replays too. The wait for the round's cut does not count as computing (`RunControl`).
A fenced round needs no confirmation of its cut (`ReplayRun`): a shard runs no step before the directive that lifts its fence, and that carries the cut or the commit.

**Cost.** A replay can fence one or two rounds before its shortest. With a chain on a shard that is 100 ms slower, it was done after 10.8 s instead of 12.1, and held commands for 725 ms instead of 519.

**Test.** `SlowShardFenceTest`. The figures are in [the journal](../reconcilers-and-slow-shards.md).
