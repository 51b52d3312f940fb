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

So these runs gave no verdict on partitions and a destroyed host during a repair. [The final commit](#the-final-commit) has one.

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

## The final commit

Repeated by a second checker, who had written none of the code, on `f66a1bc` and on `0fa9909`, which lacks only its clock fix.
**No violation was found, and every run has a verdict.** A shorter rehearsal on `5db1800` passed too. Its latency run started
late and missed the leader's crash, and is left out.

The layout is the one above. The recorder and the verifier are unchanged, but a wrapper now schedules the repairs: back to back from
1 s before each fault until 2.5 s after it, and 1 s apart otherwise. The download begins 35 s after the last fault. The wrapper also
points the clients at a replaced host. Each run lasted 315 s, with these faults in order:

- a log host's clock an hour behind and a service host's an hour ahead; a hung log disk; slow disks; full log disks; full shard disks;
- five partitions of 7 s: each log host in turn (two of them one-way), a service host from the log (one-way), and one without a quorum;
- a destroyed log host, then a destroyed service host, each replaced after 6 s by an empty one at a new address;
- power loss of a log host, of a service host, and of all.

| commit | seed | during traffic | during repairs | repairs, and those that changed fields | changes | effects listed |
|---|---|---|---|---|---|---|
| `0fa9909` | 11 | Pass, 125,238 requests | Pass, 60,988 requests | 281, 258 | 5,500 | 543 |
| `f66a1bc` | 12 | Pass, 133,930 requests | Pass, 64,182 requests | 338, 291 | 5,844 | 528 |

The records show a repair in progress at every fault, and 108-345 acknowledged requests/s on that cluster just before it. The repairs
were small, about 20 changes each. On `0fa9909` the destroyed log host held the coordinator; on `f66a1bc` it held only followers.

| promise | what the records show |
|---|---|
| Durable, exact, exactly once, no mix, effects | Held in all four runs. |
| A stalled repair says so | It showed `blocked` 2-3 s after a log node lost its quorum, and 5 s after it began to wait for a dead shard, which it named. The slowest repair took 21 s, across the power loss of all. |
| Recovery without an operator | Traffic resumed 18-23 s after the power loss of all, of which 3 s passed before the start command. The only errors logged were those of the full log disks. |
| 70% throughput during a repair | No verdict: these repairs overlap faults, which [Guarantees](../docs/guarantees.md) excludes. The checker's ratio was 0.36 and 0.47 there, and 0.66 and 0.75 over the 3 s of repairs that ended the other two runs, under paced traffic. |

- A log node that is cut off keeps answering. It showed `blocked` on `metadata group`, and held a submission until the partition ended.
- After the service host was destroyed, the checker saw no response for 30 s, its own timeout. Probably all its workers
  waited on sockets to the dead host, so this run does not show when the other shards served. The replacement was ready after 13-19 s.

### Latency

At 1,000 requests/s, with the default heap. No request failed, no counter was wrong, and no read was stale.

| slowest command, ms | `0fa9909` | `f66a1bc` | goal |
|---|---|---|---|
| No fault | 44 | 41 | |
| Leader killed | 745, 953, 1,002 | 1,077, 1,064, 983 | 2 s: met |
| Follower killed | 52, 69, 45 | 43, 65, 36 | 100 ms: met |
| While a killed replica rejoined, the worst of six | 112 | 65 | |
| Leader paused; follower paused | 881; 76 | 1,343; 76 | |
| Leader's disk hung for 8 s | 2,197 | 2,350 | |

### Overload

As above, but with the default heap, on 8 GiB machines.

| commit | capacity/s | goodput/s | 429, p50 and p99 | the shard's resident MiB before and after |
|---|---|---|---|---|
| `5db1800` | 4,127 | 3,428 (83%) | 21 and 230 ms | 903, 935 |
| `0fa9909` | 4,199 | 3,373 (80%) | 28 and 221 ms | 878, 911 |
| `f66a1bc` | 4,536 | 2,627 (58%) | 22 and 180 ms | 857, 884 |
| `f66a1bc`, again | 4,315 | 2,712 (63%) | 27 and 258 ms | 858, 875 |

**The goal of 80% goodput is missed on the final commit.** The last run was added to measure the capacity after the overload too:
4,379/s, so the warm-up was long enough. Why the two earlier commits did better was not found; they were not run alternately with it.
In the first 2 s of each overload, requests took up to 2.5 s and the client's pool was full. Refusals ended within 2 s of its end.

Finding 7 is fixed as far as two minutes can show. Each shard's resident memory rose to about 900 MiB, where one full collection
(150-240 ms) left about 40 MiB live, and then stayed level. The memory is not returned. No run reached a second collection.
Log nodes stayed below 420 MiB, and were still growing slowly with their history.
