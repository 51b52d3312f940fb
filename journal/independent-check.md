# The independent check

Made by someone who had written none of the code. The promises are those of [Guarantees](../docs/guarantees.md): the five
of the requirements, recovery without an operator, and three figures (a leader's crash, a follower's crash, overload).

## Method

Separate virtual machines, whose traffic goes through user-space tunnels on their own cores. A commit took about 14 ms on
their disks, and processors differed by up to a factor of 2. Each run was made once.

- A black-box checker recorded every request, response, effect and report, and verified them against the exported history.
  Two clusters (2 log groups, 6 shards each) shared three log hosts and two service hosts. One got traffic during the faults,
  and the other also one repair after another.
- An open-loop recorder measured latency on a cluster of one group and two shards, one process per 2-core machine. It also
  checked that no read missed an acknowledged addition, and that no counter lost or repeated one. It found neither.

## Promises

A power loss drops unsynced writes. A hung disk is a frozen file system.

| run | faults | during traffic | during repairs |
|---|---|---|---|
| 1 | Power loss of a log host, a service host and all; five partitions, three of them one-way; clocks off by an hour; full disks | Pass, 116,634 requests | Pass, 120 repairs, which outlasted only the power losses |
| 2 | Clocks off by an hour; hung, slow (40 operations/s) and full disks; partitions; a destroyed log host, replaced at a new address; power loss of one and of all | Pass, 116,100 requests | Pass, 600 repairs under little traffic, which ended before the partitions |
| 3 | Four partitions; a destroyed log host and its replacement; power loss of one and of all | Pass, 65,801 requests | No verdict. All 400 repairs ended, but the last power loss left the checker's download on a dead socket. |
| 4 | As run 3 | No verdict | No verdict. A log host was lost unplanned, 3 s before another was destroyed. The group then waited, and served nothing. |

So partitions and a destroyed host during a repair have no verdict from real machines here, only the simulator's.

## Figures

At 1,000 requests/s, half of them commands. Without a fault the slowest command took 88 ms, and the slowest query 22 ms.

| fault | slowest command, ms | slowest query, ms | failed | goal |
|---|---|---|---|---|
| Leader killed | 771, 656, 911 | 634, 526, 764 | 0 | 2 s: met |
| Leader paused | 1,045 | 941 | 0 | |
| Follower killed | 55, 67, 62 | 18, 29, 20 | 0 | 100 ms: met |
| Follower paused; its disk hung | 51; 45 | 15; 17 | 0 | |
| Leader's disk hung for 8 s, before finding 1 | 8,316 | 8,157 | 5,157 | |
| The same after it | 2,916, 2,026 | 2,846, 1,958 | 0 | |

Overload: requests of ten calls, 20% commands, offered for 40 s at three times the closed-loop rate of 768 clients, over at
most 6,000 connections. Goodput counts responses within 1 s. The heap was limited to 512 MB.

| version | capacity/s | goodput/s | of which commands | 429, p50 and p99 | resident MB before and after |
|---|---|---|---|---|---|
| before finding 2 | 4,626 | 1,788 (39%) | 77% | 31 and 406 ms | 644, 665 |
| after it | 5,356 | 2,453 (46%) | 22% | 25 and 391 ms | 631, 646 |

Refusals ended within 2 s of the overload. **The goal of 80% goodput is missed.** From the shard's CPU time, an answer costs
about 160 µs and a refusal about 28 µs, so 13,000 refusals/s take nearly half of it. The tunnel needs the same two cores. The
goal needs a refusal below a tenth of an answer's cost, or a gateway that sheds load itself.

## Findings

| # | finding | outcome |
|---|---|---|
| 1 | A leader whose disk hangs kept its heartbeats, so the group stopped and its shards lost their leases. | Fixed. It stops them after 1.5 s without applying what a follower has fsynced. Comparing with the follower keeps equally slow disks from causing elections. |
| 2 | Under overload, commands took the shard and queries fell to 3% of those offered. Each handler had its own target latency, and the highest won. | Fixed. The handler that admits the largest share lowers its limit first. |
| 3 | An unexpected exception in a shard, or in a log node's message or timer, was logged, and the half-updated state kept serving. Found by reading. | Fixed. The state is discarded as after a crash. A defect that recurs now shows as repeated restarts. |
| 4 | A child request whose first step always times out was redelivered for ever, without a trace. | Each attempt is logged. A limit was rejected: a long outage looks the same, and would lose the child. |
| 5 | `plan_seconds` could be negative. | Fixed. |
| 6 | A client without a bound on its connections collapsed under overload. It probably passed the shard's limit of 16,384, whose refusal closes the connection; it then ran out of ports. | The stated behaviour at that limit: 429, then the connection closes. Gateways must bound their pools. |
| 7 | With the default heap, resident memory grew to 2 GB, at normal load too, of which 103 MB were live. | Fixed. The serial collector never collects the old generation below `-Xmx`: a test program with 100 MB live reached 7.6 GB, whatever `-Xmn` or the free ratios. A node now requests a collection at 512 MiB or three times its live data. |
| 8 | With a repair every 0.1 s, queries that slept for 150 ms stalled, since a query restarts at each new epoch. | Documented. It follows from P4, and costs only time. |

Suspects that were not confirmed:

- After a power loss of all hosts, log nodes served in 5-14 s and traffic resumed in 11-16 s. Four JVMs started at once on each
  host, without a valid AOT cache. On the slowest host, 11 s passed before the node's first log line.
- `SegmentHistory.append` throws when its backlog is full and the disk refuses. By the code, the replica then restarts from its
  files like any other. The full disks here stopped the replicas before that point.
- No repair stayed in `staging` or `fencing` for long. The slowest took 9 s, across a loss of quorum. On the slow disks, attempts
  were aborted twice before their doubled timeout sufficed.

## Wrong guesses

- The first overload run seemed to pass with 91%. Its capacity had been measured before the JIT compiler had finished, and was half
  the real one.
- A paused shard without work was meant to hold a repair in `fencing` for `RepairFaultsTest`. Staging waits for every shard, so
  it held the wrong state. Overlapping slow steps hold the right one.
