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

Not tried: shared memory between nodes, and several shards in one JVM, which would share their compiled code but changes the benchmark's cluster.
Tracking's extra latency comes from waiting for reads to be durable: see [overlapped-reads.md](overlapped-reads.md).

## A step with 100,000 fields

Its repair had not finished after 40 s, and blocked later repairs. The tracer cached the parsed operations, but still copied the whole record
for each field to read its header: 55% of the log nodes' samples. With the header cached too, three such keys take 3.4 s. The cache holds
524,288 operations, so a key with more than five such steps in one fold would be slow again; we did not measure that.
