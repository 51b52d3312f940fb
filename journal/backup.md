# Backups: one cut of all logs

**Problem.** The state is in many Raft logs that depend on each other: a write in one group follows a read in another, a child request has a sender,
a repair is prepared everywhere before the metadata group commits it, and a stream is sealed in one group before another takes it. Clients add orders that
the cluster never sees. Copies of the logs from different moments are what [a loss](disks-and-losses.md) looks like.

The cluster already recovers from a crash of all nodes with empty shard stores. So a backup needs no argument about repairs or growth if each log ends
exactly where it was committed **at one real instant**.

## Options

Only the chosen one was built.

| option | verdict |
|---|---|
| Cut at a step timestamp | Only steps have one. Prepare, commit and seal records would each need a rule, and an order through a client is safe only within the clocks' skew. |
| Markers on all messages (Chandy-Lamport, Lai-Yang) | No pause, but it misses a client that writes to B after A has acknowledged. |
| Fence the shards, as a repair does | It needs every shard, or its lease's end, and does not stop the groups' own commands. |
| Read all commit indexes twice, until they are equal | Heartbeats are appends, so no log is ever idle. |
| Marker commands around a pause | Correct, but a new command in two logs. The existing barrier proves the same. |
| **Each leader holds its proposals for one round trip** | Chosen. It adds nothing to any log, and uses no clock for safety. |

## Protocol

1. **Probe.** Every leader commits a barrier. A group that is down or stalled therefore pauses nobody.
2. **Hold.** Each leader queues new proposals, waits until its earlier ones are applied, and replies with its term `t` and last index `i`.
   The arrival of the last reply is the instant `T`.
3. **Release.** A leader whose hold still lasts, at the same `i`, proposes its queue and a barrier. It confirms when that is applied in term `t`.

Any timeout fails the attempt. A hold ends by itself after 100 ms plus three times the probe's duration, and at most half a lease.

**At `T`, each log's committed entries are exactly those up to `i`.** They were applied before the reply, which precedes `T`. The barrier was committed in term `t`
after `i`, so by Raft's log matching every entry from `i + 1` to the barrier is one that this leader proposed. It proposed those only after the release, which follows `T`,
and no later entry commits before them. A deposed or paused leader can reply to the hold, but cannot commit the barrier.

The coordinator fails the attempt if its own state at `T` refers to a group that is not in the cut. A log that is unchecked after a restart, stopped, or resuming after a loss takes no part.

`RandomCutTest` takes cuts every 5-300 ms in the simulator's growing runs with all faults, compares each with the simulated logs at `T`, and checks that no other invariant suffers.
A planted group that confirms without holding fails it. The simulator does not restore. `BackupFaultsTest` does so with real processes and the oracle.

## What is copied

A checkpoint of each log from a follower, and the commands from there to the cut. Checkpoints alone would need a forced seal on each cut, every 5 s.
Commands alone would make a restore replay the whole retention.

| question | choice | why |
|---|---|---|
| Who uploads? | A process outside the cluster, which pulls | An intruder on a log node gets no credentials of the store, and an outage of the store cannot reach a request. The cost: all bytes pass through one machine. |
| How do batches join? | By index, term and the term's random id | After an accepted loss or old disks, a log repeats terms and indexes. A new checkpoint is adopted only once a batch has ended at exactly its position. |
| File names | SHA-256 of the content, in chunks of 16 MiB | Nothing needs an overwrite, a multipart upload or a separate checksum. A whole file under its expected digest would let one corrupt replica occupy that name for good. |
| How long is the log kept? | 60 s after the last read, and at most 16 checkpoints | A backup whose store is down must not fill a log node's disk. It takes a new checkpoint afterwards. |

## Restore

It applies the commands offline, and writes a first checkpoint at the cut's term, since stamps contain terms. It then changes the state: no processes, assignments, spares' replacements or tokens;
closed streams whose ids start after the backup's; and a policy that holds effects, which every group gets too, so no shard can start without it.

Treating a restore as an accepted loss was the first idea. It would make every repair of an earlier attack ask for `--allow-history-gaps`, although a cut has no gap.
What a restore does share with a loss is in [A restore is a fork](restore-is-a-fork.md).

## Measurements

Single runs of `2ec7fbd8`, on 4 cores of a 32-core AMD EPYC virtual machine. Other benchmarks used the same cores and the same disk, so the times are upper bounds.

**Continuous backup.** `small.yaml` with `traffic.requests_per_second=500`, `history.commands=20000` and `timing.baseline_seconds=215`, and `backup run` to SeaweedFS on loopback.
The goals name `medium.yaml`, which has 20 times this load, and was not run. CPU is from `/proc`, in cores. The lag is `backup_lag_seconds`, polled twice a second.

| window | log nodes | shards | `backup run` | longest lag |
|---|---|---|---|---|
| no backup, 25 s | 1.09 | 1.23 | | |
| its start and first backup, 30 s | 1.09 | 1.25 | 0.30 | 5.2 s |
| continuous, 40 s | 1.05 | 1.28 | 0.03 | 5.5 s, and 2.9 s on average |
| the store is killed, 30 s | 0.96 | 1.18 | 0.04 | grows |
| the store starts again, 45 s | 1.01 | 1.15 | 0.02 | 54 s, and below 10 s about 20 s after its start |

The goals are met at this size: at most 5.5 s of writes are at risk (goal 10 s), and the command takes 1.3% of the nodes' CPU (goal 3%). The nodes' own share is below the drift between
windows, about 5%, so this run cannot bound it by 3%. None of the 108,471 requests failed, the oracle verified the run, and `backup verify` passed.

**Restore.** One log group with 3 million imported keys: a backup of 761 MB in a directory, evicted from the page cache, and written to three replicas.

| | seconds |
|---|---|
| `cat` and `dd conv=fsync` of the same bytes, three times; three runs | 1.9 to 2.3 |
| `backup restore-nodes`; three runs | 6.9 to 8.0, with 9 s of CPU |
| then `cluster up`, in which two shards rebuild their stores | 24 |

**That is 30% of the disk's speed, and the goal is half.** The sorted export of the restored cluster equals the original's. The command got about 1.3 cores. Of its Java samples, 26% check the
chunks' digests, 32% digest the files again and compute their parity, on one thread, and 17% start the command. Reusing the backup's digests and parity, and writing the replicas
in parallel, would remove the serial part. Neither was tried.

## Left

- A restore misses its goal, as measured above.
- Backups pause from the moment a new group is in the cluster file until it serves: 18 s in one run on two shared cores. Leaving it out needs the restore to drop the metadata group's receipts of it.
- No test restores a cluster with a replacement by a spare. The simulator could restore if its invariants could forget what follows the cut.
- A compensator that waits for the release shows only its shard in `blocked_on`.
