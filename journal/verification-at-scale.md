# Verifying 370 million steps on one machine

**Problem.** A cluster is held while `untaint bench` verifies. Exporting 104 million steps took 110 s, two runs were lost to a machine that
disappeared, and nobody knew whether `explosion.yaml` fits the verifier's 8 cores and 32 GiB. It did not: a tenth of it kept 3.65 GB.

Every figure is one run on a 32-core machine with a load average of 50 to 150. Wall times mean little, and CPU times include cache misses that
other work caused. The memory and byte counts are reliable.

## Memory

`MarketplaceHistoryTest` has the proportions of `explosion.yaml`. With `-Doracle.userRequestCount=2300000` it has 37.6 million steps.

| oracle | live after reading | after the replay | CPU: reading, replay |
|---|---|---|---|
| `long` and `int` lists in order of arrival, hash tables of fields | 3,458 MB | 3,653 MB | 114 s, 73 s |
| packed columns, sorted by key | 1,216 MB | 1,502 MB | 81 s, 62 s |

These went in together:

- **`Column`** stores 1,024 values as differences from their minimum, in whole bytes. It has no spare capacity and no large array to copy.
- **A counting sort by key**, per shard, after the last step. A key's fields and steps become ranges, so the table of fields and the steps'
  key column disappear, and a link between operations is a small distance.
- **One request index per step** replaces the id and the member index. The sort of all steps' ids, 12 bytes per step, is gone.

At full size, `-Doracle.userRequestCount=23000000`, it has 376 million steps, 25 million members and 32 million changed fields. It passed with
`-Xmx24g` and G1 on 8 processors, with two full collections (9 s, both leaving 13.5 GB or less) during the sort. Mixed collections left at most 19 GB.

| stage | CPU, s | per step, µs |
|---|---|---|
| generating the history 8 times, and adding it | 771 | 2.0 |
| sorting, folding and rule 4 | 391 | 1.0 |
| key-level suspects | 80 | 0.2 |

**Not built:** spilling to disk, which the sizes above made needless, and a table of keys in byte arrays. Finding a step's key is half of the time
for adding it, but after a collection the map's node, string and bytes are probably adjacent, so we expected to save one cache miss of three.

## The export

| option | result |
|---|---|
| JSON Lines with zstd, split by `shard_ids` | About 3 µs per line to parse, every part scans the whole group, and a broken stream cannot resume. Kept for users. |
| Smile or CBOR through the same writer | Not built. It would still format and parse ids, times and trace ids. |
| **Binary pages by offset range** | Chosen: 10.8 bytes per step after zstd, so about 4 GB for `explosion.yaml`. |

Offsets are equal on all replicas, so a page is an idempotent request. Four are in flight per group, which uses four cores of its leader without
scanning anything twice. A page has one section per shard, and the sections are added in parallel. Trace ids are left out: they are random, and a
selector by principal does not need them. The simulator and the tracer's tests use the same writer and parser, which replaced their two
conversions of records. The tracer's tests thereby gained the check of each `get`'s version.

## The other stages

A real cluster with `explosion.yaml`'s attack: 3.8 million steps, 220,000 members, 323,000 changes and 389,000 keys. This is the fourth verification in one
JVM, since the first mostly measures the compiler.

| stage | verifier's CPU | per unit |
|---|---|---|
| the closure | 0.2 s | 1 µs per member |
| the export, with the reads of keys | 9.6 s | 2.5 µs per step |
| the replay | 3.2 s | 0.8 µs per step |
| the changes | 1.2 s | 4 µs per change |
| comparing the keys | 0.7 s | 2 µs per key |

Multiplied out, that is about 1,550 CPU seconds for `explosion.yaml` and 400 for `full.yaml`: 3.2 minutes and 50 s on 8 cores. It is an
estimate. The log nodes used 12 to 25 s per verification, with their idle work. A sample takes 24 bytes, so the generators' logs stay under 1 GB.

- **Keys are read while the export runs**, as it names them, and the responses wait compressed. A hash of each would be smaller, but not a proof.
- **Lists are downloaded whole and compressed**, in the background, so a retry never meets a consumer that has seen a part. Blocks of lines are parsed in parallel.
- **Key-level suspects.** The linear search was serial and missed the cache once per write: 15 s for a tenth of the history. Rounds over all
  shards in parallel take 14 s for the whole, and gave the same counts on a real and a synthetic history. A long chain with no hot key needs a round per link.
- **Members** are found in their sorted ids, where consecutive steps read nearby memory. That fell from 32% to 3% of the samples for adding steps.

## Failures

Each read is retried for 5 minutes: a download on the group's next replica, a batch of keys through another gateway shard. The HTTP client has no
timeout for a body, so a paused leader would have hung the export for ever. A download now ends after 20 s without a byte. That doubles each time,
because the list of effects is silent while its scan skips compensations.

We paused one group's leader, killed the other's, and killed the `order` shard for 8 s, all 1.5 s into an export. The findings were the same.
A log group that loses its majority, or a shard that stays down, still fails the run.
