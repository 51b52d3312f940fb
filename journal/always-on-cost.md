# The always-on cost

## Problem and roofline

The budget is 70 µs of CPU per call. On one 32-core machine, shards used about 130 µs at 10,000 requests/s, 66 at 30,000 and 49 at 45,000.
The profile at 10,000 is flat: system calls 33% (`sendto` 18%, `epoll_pwait2` 9%), the message codec 11%, JSON 10%, compilation 6%, RocksDB 2%.

Going from 30,000 to 45,000 requests/s took the loops from 16.3 to 18.7 cores. So one more call costs about 16 µs, which is the roofline of
this design, and the rest is paid per wake-up. We infer cache misses, since 86 JVMs each have their own copy of the compiled code; the machine
has no hardware counters to confirm it. The remedies are fewer wake-ups, and less code per wake-up.

## Attempts

Each is one unverified window of 5-8 s on `full.yaml` with a short history, at 30,000 requests/s. A saturated machine trades CPU for latency by
itself, since longer queues make larger batches, so differences below about 5 µs are noise.

| change | CPU per call, µs | command p99, ms | kept |
|---|---|---|---|
| Generated record codecs instead of reflection | 93 to 81 | 137 to 215, in a run that lost CPU time to the host | yes |
| Unix domain sockets instead of loopback TCP | 84 to 81; the loops' kernel time from 8.5 to 6.2 cores | 192 to 215, the same run | `unix_sockets_enabled` |
| [Pacing by the wait for a core](turn-pacing.md) | 79 to 74 | 217 to 136 | yes |
| Transparent huge pages, with 2 compiler threads | 78 to 73 | 166 to 115 | in the large profiles, since huge pages cost memory |
| `minEntryInterval` of 3 ms | 74 to 69, none of it in the log nodes | 136 to 101 | no |
| `minEntryInterval` of 2 ms | 79 to 81; in the log nodes 13.4 to 12.3 | 179 to 171 | no |
| Only the C1 compiler | 80 to 106 | overloaded | no |
| Less inlining | 80 to 84; the shards' compilation from 729 to 324 core-seconds | not comparable | no: it only helps the first minute |
| Each loop pinned to a core | 84 to 93 | 262 to 281 | no |

We expected Ratis to matter most, but log nodes are under a quarter of the total, and a loaded group already batches. `minEntryInterval` showed no
consistent gain, and would delay every sequential write. We also expected short runs to do: the JVMs compile for about 1,000 core-seconds, which
overloads the machine for the first minute, and made the first series useless.

Not tried: several shards in one JVM, which would share their compiled code but changes the benchmark's cluster.
Tracking's extra latency comes from waiting for reads to be durable: see [overlapped-reads.md](overlapped-reads.md).

## Second round

A new profile of a typical shard had sockets and Netty at 35%, Jackson at 11%, compilation at 9%, the pacer's sleep at 5%, and query
batches at 3%. Each row removes one change from the final code. It is one unverified window of 10 s after 45 s of warm-up, at 30,000
requests/s on an idle 32-core machine. The cores are those of all 86 event loops, which took about 40,000 turns/s in each run.

| variant | loops' cores | CPU per call, µs | query / command p99, ms |
|---|---|---|---|
| final code | 11.3 | 59.2 | 27 / 66 |
| `--no-tracking` | 9.7 | 51.9 | 25 / 56 |
| without [shared memory](shared-memory.md) | 15.4 | 74.6, with a stall | 479 / 513 |
| without shared memory and write coalescing: one write per message | 16.5 | 78.7, with a stall | 687 / 682 |
| without `PlainJson`: Jackson for all JSON | 13.4 | 68.0 | 33 / 83 |
| each step ends in a task of its own | 11.6 | 64.5, and the host took CPU time | 34 / 89 |

So shared memory saves 4.1 cores, `PlainJson` 2.1, and write coalescing on sockets 1.1. Coalescing gains little because a turn seldom has
two messages for one peer. The gain of ending a step inline is within the noise.

Three small changes were measured only together, at 45,000 requests/s: query reads encoded as they happen, second-chance eviction, and
testing all ready rings before reading any. Background threads fell from 0.85 to 0.63 cores, and collection from 0.30 to 0.25. The loops
did not change measurably, nor did `log_bytes_per_call`. The two runs were on different machines.

JVM options, at 45,000 requests/s with turns of 3 ms, one run each. None was kept. The cores are those of the 78 shards that are not gateways.

| options | loops | compilers | collector |
|---|---|---|---|
| none | 7.5 | 1.2 | 0.3 |
| no tracking of virtual threads, and a longer allocation prefetch | 7.8 | 1.2 | 0.2 |
| a young generation of 4 MB, to stay in the caches | 8.1 | 1.3 | 0.9 |
| `-XX:CompileThresholdScaling=0.25` | 7.6 | 0.6 | 0.2 |
| less inlining, and no loop unrolling | 8.1 | 0.5 | 0.2 |

At 45,000 requests/s, a commit with turns of up to 3 ms used 46 µs per call and left 7 cores idle, with a command p99 of 133 ms.

**An unexplained stall.** In 5 of the last 12 runs, all with changed options, both p99 figures were 400-700 ms, and the shards used about 20
more core-seconds than their threads did in the rest of the window. We first blamed the compile thresholds, but two of the runs had the default ones.
In all five, compilation had nearly ended. We then suspected the benchmark's request for the counters. [The cause](tail-latency.md) was another.

Not tried: a cheaper refusal under overload, and fewer packets between machines other than by longer turns.

## The gap to `--no-tracking`

After the second round, tracking cost 1.32 times the baseline, against a target of 1.12. This section's machine was slower: 60.5 µs per call
with tracking and 56.5 without, at 30,500 requests/s and without compilation. Options were switched on a running cluster, in unverified windows of
3.5 s, with CPU time by thread. With tracking the loops take longer turns, which hides a part of the gap: at a fixed 2 ms it was 65.2 against 58.2.

| part, µs per call | tracking | baseline | source |
|---|---|---|---|
| query records: encoding, and compression in the background | 1.3-2.0 | 0 | windows without them |
| the rest of the shards' loops: read records, more appends, confirmations | about 2.5 more | | profile |
| log nodes' loops: indexing 0.7, and more appends | 3.6 | 2.6 | threads, profile |
| sealing and merging | 0.7-4.1, in bursts on all replicas at once | 0.3 | threads |
| Raft | 9.5 | 10.3 | threads |

So the gap is four parts of 1 to 2.5 µs, and no method has more than 0.5 of it. The largest are cache misses: a memtable's bucket, and a column's end.

| attempt | effect | kept |
|---|---|---|
| Acknowledgements through the shard's [ring](shared-memory.md) | 1.6 µs less in the shards' loops, and 0.3 in the log nodes'; four alternations | yes |
| Query reads as rows, transposed in the background; an identity map for codecs | Their cost in the loop went from 1.4 to about 0.6 µs, in two alternations, which is near the noise. | yes |
| 1 or 4 unspaced appends in flight, instead of 2 | No change in CPU. | no |
| Raft turns 1 or 3 ms apart, instead of 2 | Raft 10.4 and 8.8 µs instead of 9.6; latency within the noise | no |
| Log nodes' loops paced at 1 ms | 0.6 µs less, and a command p50 of 67 instead of 58 ms | no |
| Appends through a ring | Not built: the unpaced leader needs a wake-up on the socket anyway, and appends must stay in order. | |

After these, three alternating runs on a faster machine gave 52.3 against 42.8 µs, and a ratio of 1.28 in the two pairs that the host left alone.
So the ratio has barely moved. The gap there is 9 to 12 µs, and the table explains about 7. We have no profile from that machine. The rest may be
compilation, which the table omits, or cores that are slower while their siblings are busy.

The profile also showed a price of the [trap limits](hold.md): C2 then does not inline the allocation of a capturing lambda, which costs 2.2 µs
per call with or without tracking. Replacing a dozen lambdas by classes was not tried.

**Latency.** Tracking adds [one commit](overlapped-reads.md) and its confirmation to a command, so 5 ms needs a commit of less than that. Under this
load it takes 7 ms, although the disk needs about 0.4. These are the means of 114,000 appends:

| stage | ms |
|---|---|
| a batch's first record waits for the end of the turn, or for a free append | 1.1 |
| to the leader, and from its acknowledgement to the shard's next turn | 1.8 |
| the wait for the next entry, and the delivery of the committed one | 2.1 |
| submitting the entry | 0.2 |
| the request to the follower, with its fsync and three hand-offs | 1.8 |

Every hand-off waits about 0.15 ms for a core. Turns of 1 ms shorten the first two rows, but cost 4 to 7 µs per call, and did not lower the p99.

## A step with 100,000 fields

Its repair had not finished after 40 s, and blocked later repairs. The tracer cached the parsed operations, but still copied the whole record
for each field to read its header: 55% of the log nodes' samples. With the header cached too, three such keys take 3.4 s. The cache holds
524,288 operations, so a key with more than five such steps in one fold would be slow again; we did not measure that.

## The regression after `bc612d4`

With timelines, snapshots, standbys and resumable child requests, `medium.yaml` used 103 µs per call instead of 94, and loaded its history in 86 s instead of 59.
These are the cores that each kind of thread used in 18 s of its live traffic, as medians of 3 alternating runs on an idle 32-core machine. A tenth of a core is 1 µs per call.

| threads | `bc612d4` | `65a2b96f`, with the two changes below | cause |
|---|---|---|---|
| snapshots, with their RocksDB | 0 | 0.35 | new |
| sealer | 0.04 | 0.21 | timelines, step columns and zstd |
| mergers | 0.20 | 0.13 | They run in bursts, so a window does not measure them. |
| log nodes' loops and compilers | 0.59 | 0.70 | |
| Raft | 1.13 | 1.16 | |
| shards' loops | 6.22 | 6.31 | |
| shards' background threads | 0.29 | 0.41 | the journal of resumable calls, and standbys' stores |
| µs per call: shards, log nodes | 72.4, 20.2 | 75.7, 26.8 | |
| loading the history, s | 62 | 82 | |

The changes followed a profile of one run on a busy machine. **They won back little:** the earlier series had 75.7, 27.7 and 86 s, on another machine.

| finding | change | effect |
|---|---|---|
| The snapshotter was 9.6% of the log nodes' samples, and a third of that was sorting. Most mutations create and delete a send, a marker or a journal entry. | It deduplicates by hash, and omits the tombstone of a key above all stored keys of its table. | From 1.85 to 1.33 times the sealer's time, on two different machines. What remains is half decoding and encoding, and a third RocksDB. |
| Reads of the journal were 14% of a ledger shard's samples, or 23% of its loop. Nearly all miss. | A call whose id exceeds all stored ones needs no read, nor does the test whether a call is open. | Not measured alone. |
| Sealing and merging were 10%, and no method had more than a tenth of that. | none | |

No thread that serves calls used half a core while the history loaded, so the closed loop waits for commits and for cores. From 38 to 46 s into it, the new
structures took 2.5 cores, and the log nodes' background pools 4.1 instead of at most 0.6. That is when the followers [warm up their tracers](tracer-warm-up.md), which we
suspect and did not confirm. A resumable child request also waits for more commits.

Not tried: snapshots on one replica only, which would save 2.3 µs per call, but each replica needs its own to expire records and to serve a rebuild as leader.
