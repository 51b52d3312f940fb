# Overlapping the commits of reading steps

## Problem

On `full.yaml` at 30,000 requests/s, tracking added 37 ms to the command p99. We suspected that every command paid many extra commits.
`CommitCountTest` counts them exactly: it delivers the log's acknowledgements in rounds, for the shapes of Tamberlo's commands. The hops are the
same in all three columns, because a confirmation travels where the waiting call used to.

| command, behind the gateway's read | hops | `--no-tracking` | tracking, before | now |
|---|---|---|---|---|
| checkout | 8 | 4 | 5 | 5 |
| `save_listing` | 4 | 2 | 3 | 3 |
| `request_payout` | 4 | 3 | 4 | 4 |
| `grant_points`, and the other single writes | 2 | 1 | 2 | 2 |
| `reprice`, `open_dispute` | 4 | 1 | 3 | 2 |
| 12 nested calls that read, of which 4 write | 24 | 4 | 13 | 5 |
| 12 reading calls in sequence | 26 | 0 | 13 | 1 |

The guess was wrong for the median, which paid one extra commit. The p99 is the deep trees of supporting calls, which paid one per level.

`--no-tracking` is the baseline that it should be: the same replicated writes, each durable before anything follows from it, without read records,
query records, inputs or indexes. It waits at the same points as before, and sends no confirmations.

## Options

| option | verdict |
|---|---|
| **A call leaves at once, and its caller confirms later. Only a write's record waits.** | Built. |
| Let it leave early only after reads. | Each run of reads between two writes would still cost a commit: 9 instead of 5 for the nested calls. So a client's command also calls before its own write is durable. |
| A step that reads and then writes too early is discarded, and its handler runs again. | No lock is held, but a call must run at most once. |
| Such a step keeps its key's lock. | A paused caller would stall the key's queries. |
| **Such a step reserves its key against command handlers only.** | Built. A step that starts with a write waits before it, so a hot counter is never reserved. |
| Every command handler replies early. | One more message per level, for no gain in a tree. Only leaves that did not write do. |
| Use the order within one log group. | It helps one call in four with 4 groups, and one in 24 with 24, so not the p99. Not built. |
| The log's leader confirms to the callee directly. | It saves one hop, but every leader would need a connection to every shard. Not built. |
| Append a write in parallel with its reads. | The only way to remove the last extra commit. Not built: see below. |

A write that is durable while its read is lost must never become visible, or else the read must be restored. The first needs a way to revoke a
durable record, and all later steps on its key. The second needs the reader's shard, before it serves again, to collect its lost reads from every
group, and to fence those still in transit. One group's outage would then block the restart of every shard. We chose the extra commit.

Child requests still wait for their own writes before a call. No client waits for them, and a settlement would need up to six more messages.

## Why promise 1 and exact taint hold

1. **A write's record follows all that led to it.** A step with a write, send or emit is recorded only when its caller and all callees that replied
   early have confirmed. A caller confirms only when its own records are durable, and it has those same confirmations. The call's own earlier records
   precede the write in one stream, which loses only a suffix.
2. **Nothing is shown early.** The root responds once its subtree is confirmed. A call over HTTP waits for the caller's confirmation too, which
   a query handler requests only then. That also closes a gap: a query handler did not wait for its caller's reads before such a call.
3. **A crash can leave a read without the steps before it.** It changes no field, and at most adds its request to a closure, for an observation that
   the request really made. Query handlers could already leave such reads.
4. **A reserved step is atomic.** Nothing writes the key between its reads and its record, and readers in between get earlier positions and
   the earlier state. It counts as a running step, so a fence waits for it and its epoch cannot change.
5. **No deadlock.** A confirmation needs only log commits and other confirmations, never a step or a lock.
6. **A lost confirmation costs time, or the call.** The callee asks again every 250 ms. A caller that has restarted or failed refuses, and the step is
   discarded. A reservation that delays other commands ends after 2 s.

`ConfirmationScheduleTest` scripts 1, 4 and 6, and `PlantedBugTest` shows that random runs detect a false confirmation. 42,000 seeds passed, and 3,000 with growth.

## Measurement

`small.yaml` at 1,500 requests/s, one verified run each, all at the same time on a machine with a load average of 75.
The second row also has the cheaper steps and the shared memory of the same day, which lowered the query p50 from 14.6 to 10.6 ms.

| version | command p50 / p99 with tracking, ms | `--no-tracking` |
|---|---|---|
| 0.1.0 | 76 / 136 | 49 / 92 |
| overlapped reads | 63 / 106 | not run |
| and [the shorter commit](commit-path.md) | 53 / 101 | 39 / 73 |

A second comparison, at a load average of 138, gave a p50 of 88 against 51 ms for 0.1.0, and 67 against 46 ms with both changes. Its p99s were
the machine's stalls. Neither run can show whether the p99 is within 5 ms of the baseline's: that needs a commit of under 5 ms, as the shard sees it.

One command with 9,999 sequential reading calls took 5-16 s at a load average of 150. On 0.1.0, at the same time, it had not ended after 60 s.

## Failure: a stalled group took down the hot keys of healthy groups

The independent check stopped one log group while its requests called a read-then-write handler on one key of another group. Each callee reserved
the key for 2 s in turn, so commands that used only the healthy group waited 8-10 s and got 503. 0.1.0 answered them in 0.02-0.4 s.
We had bounded one reservation and not the queue of them, and the simulator checks liveness only after its faults have healed.

| option | verdict |
|---|---|
| A shorter timeout for a reservation. | A leader failover takes 0.7-1.4 s and must fail no call. |
| A handler that has ever written waits before its step. | Tamberlo's `process_event` writes in one call of three, so its trees would again pay a commit per level. |
| **A handler that usually writes in this step waits before it (`WritePredictor`).** | Built. A correct prediction costs no commit, because the step's record would wait for the same confirmations. |
| **An unconfirmed call waits before its step if the key is reserved, or was found reserved in the last 10 s.** | Built, for the other handlers. It bounds the delay to one reservation. A step that only reads such a key loses its overlap. |

The six arguments above are unchanged: the new wait is the one that a step starting with a write already had, and it holds no lock.
`CommitCountTest` has the same counts, and `StalledGroupTest` scripts both rules. One delay of about 2 s remains, on a key that was not contended,
if the handler seldom writes or has run fewer than 8 times. Removing it needs a handler that can run twice, or no reservations at all.

In the check's scenario, the healthy group's commands now take 0.02 s. After a warm-up in which the handler only reads, the slowest takes 1.75 s, and all succeed.
With 32 Python clients on one hot key, three alternating runs of 4 s gave 753, 626 and 534 commands/s before, and 573, 626 and 591 after:
the difference is within the noise. The effect on the command p99 of `full.yaml` was not measured.
