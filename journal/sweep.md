# The sweep and the effect statuses

## Problem

After the activation, a shard needed 10 µs or more for each field: 8.2 s for 170,000 keys on a saturated machine. `full.yaml` puts about 500,000
keys on each `ledger` shard, and a million emails on each `notification` shard. In `medium.yaml`, on an overloaded machine,
`ledger` took 2.8 and 3.3 s, and `notification` 3.6 s, although an email needs nothing but a line in the report.

`SweepBenchmark` runs one shard on RocksDB, in a new JVM. All figures here are from a 32-core machine at a **load average of 50 to 300**, so
wall times are too long, and vary widely. Variants ran side by side, and CPU time is the better guide. It includes compilation.

## Compensations

A million keys of four million lose their one field. Each row takes one change out of the final design. Two runs each.

| variant | CPU, s | collector pauses, s | wall, s |
|---|---|---|---|
| 0.1.0 | 31.2, 31.8 | 11.4, 8.1 | 53, 35 |
| **final design** (four runs) | 9.0-12.1 | 0.5-3.1 | 6.7-19.8 |
| keys in the feed's order, not sorted | 37.5, 33.2 | 0.6, 0.6 | 28, 39 |
| swept keys enter the cache | 13.8, 14.6 | 7.7, 5.4 | 22, 15 |
| one `get` per field, not an iterator (one run) | 12.9 | 2.3 | 25 |

- **Order matters most.** A random read decompresses a block for one value, and a random write searches the whole memtable. Sorting only each
  batch was rejected by arithmetic: 32,000 random keys still touch most blocks.
- **Keys stay out of the cache.** The encoded feed already has their new values, so it serves as the overlay until the store has them.
- **Records wait encoded** for the store, and mutations are sorted table by table. This was not measured alone.
- **A multi-get was tried first.** It had 640 profile samples where the iterator has 544, with one key in four dirty. The reason to drop it
  was another: `multiGetAsList` returns null for a read that failed, so a damaged block would look like an absent field.

## Effects

A million emails that were sent. Two runs each.

| variant | CPU after the activation, s | wall, s |
|---|---|---|
| 0.1.0 | 6.4, 6.4 | 7.5, 6.3 |
| one record each, without the two faults below | 2.0, 1.9 | 3.9, 2.3 |
| **compressed while staged** | 0.26, 0.22 | 0.41, 0.33 |

- The resolver stopped at a backlog of 1 MiB, and only the 50 ms tick started it again.
- Each status deleted two store entries, which the execution's record had deleted already.
- An executed effect without a compensator can only become irreversible, so its record is built during the trace. The log gets 15 MB in batches of
  32 KiB before compression, not 83 MB in a million records.
- Compensators waited for the newest execution record of any effect, which under traffic means a commit for every 64. They now wait for their
  own. We found this by reading; no profile of Tamberlo has enough vouchers to show it.

## Staging

The tracer made one chunk per shard and call, and held compensations back until it was idle, because "most would be replaced". That guess was
wrong: over 80% of the changed fields belong to orders, and are folded once. A call now makes up to 32 chunks per shard, and a field's first
compensation is sent at once. With 269,000 members and one `ledger` shard, the first staging round fell from 643 to 321 ms when early sending was
added. That is one run each, and the tracer changed between them too.

## Large keys and values

Whole repairs of the `script` application, on `cluster up`'s defaults, one run each:

| shape | version | trace, s | first staging round, s | sweep, s | total, s |
|---|---|---|---|---|---|
| 1,939 values of 64 KiB, load average 55 | 0.1.0 | 2.1 | 2.0 | 6.3 | 12.1 |
| | now | 0.7 | 0.6 | 6.2 | 7.8 |
| three keys of 100,000 fields, side by side, load average 150 | 0.1.0 | 12.8 | 0.8 | 0.9 | 16.6 |
| | now | 11.8 | 0.1 | 1.4 | 16.3 |

**The sweep of large values did not get faster.** The shard alone did: `SweepBenchmark` takes 1.7 s, where 0.1.0 took 7.8 s, of which 5.2 s were
collector pauses, because three batches of 256 values were in memory. But the records hold the values before and after, 254 MB, and one log group
replicated about 40 MB/s. We guessed that the sweep's window was the limit: 8 MiB in place of 3 changed nothing (7.18 s against 7.19 s). In a wall-clock
profile the leader's senders waited for a follower's reply 60% of the time, each with one request of 2 MiB in flight. Pipelining those requests, or
leaving the value before out of the record, would come next.

For wide keys the profile is flat, at about 8 µs of the tracer's CPU per field. Their sweep is no faster than it was.

## Not done

| idea | why not |
|---|---|
| One record for many keys | The history indexes each key and field anyway, and every reader of compensations would change. |
| No read of the store, with the value before in the feed | The version check is the only guard against a wrong feed. |
| Reading the store during staging | Each later write would have to invalidate the result, on the live path. |
| `CompileThresholdScaling=20` for the sweep's classes | A sweep of 30,000 keys ends before C2's code is ready. The option cut its CPU from 2.1 to 1.8 s, which is too little for a list of class names in the JVM's options. |
| A key with 100,000 fields in several slices | It stalls its shard for 0.3 to 0.7 s, like the step that wrote it. A first access would have to finish the key anyway. |

## What is left

At a load average of 20, a million keys take 4.5 s. That is 4.5 µs per field, and the aim was 1 to 2. Of the CPU, about 40% is compilation, 20% reads, 15% the event loop, which mostly misses the CPU's caches, and 10% the store's
writes. On 264 shards, a `ledger` shard with 27,000 keys took about 1 s, while compilation saturated its machine.
