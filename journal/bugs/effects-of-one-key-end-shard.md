# Many effects of one key ended the shard after the commit

**Found by** a model-written stress test, on real processes.

**Symptom.** A replay changed 20,000 effects of 5 KB on one key. The shard and its standby, with 256 MiB, ran out of heap after the commit, and again after each restart. 600,000 effects of 100 bytes did the same with 512 MiB.

**Cause.** The pairing loaded all items, stored pairings and decisions of a key at once. Each page of a release read all its pairings too.
The test of the fix showed a second cause: the feed neither counted nor spilled the items that need a pairing. `StagedEmits` had the code for it, but nothing called that.

**Fix.** Those items now move to the disk with the rest of the feed. The pairing's lists, sets and indexes live in a `Scratch`: up to 32 MiB of heap, and then a memory-mapped file beside the store. The matcher compares digests. Decisions are queued by the page. They and the due reconcilers are bounded in bytes.

| option | verdict |
|---|---|
| Refuse such a key before the commit | It adds a limit, and leaves only a removal, which loses the honest requests. |
| Pair a key in groups of requests | Payloads with a running number link all requests into one group. |
| Keep only digests in the existing objects | By estimate they take 700 bytes per effect, too much for 600,000. |
| Join by sorting rows in the scratch | Built, and right. Stack samples showed much of the time in the sort, so hash queues replaced it. |

**Cost.** A SHA-256 per effect, emit and stage. A large key needs temporary disk space of about five times its payloads. While it is planned, the repair can show `blocked` on its shard.

**Left.** `HeldEmits` and `FeedFindings` [still keep](../effect-pairing.md#what-is-left) about 100 bytes per emit or key of a type with a compensator.

**Tests.** `LargeFeedTest.effectsOfOneKeyLargerThanTheHeapArePairedFromDisk` and `EffectMatcherTest`. Two thirds of the simulator's random runs give the pairing no heap, so that it encodes everything.
