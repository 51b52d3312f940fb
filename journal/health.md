# One way to judge health

**Problem.** A crash cost about a second, and a partial failure could cost without limit. Raft judges a leader by its followers alone, and a lease is renewed however slow its owner is.

**Result.** `HealthJudge` decides for log leaders, the coordinator and owners. [Internals](../docs/internals.md#health) has the mechanism, and [Operations](../docs/operations.md#partial-failures) the thresholds.

Each row is one run of a model-written script, with real processes in network namespaces, on three or four cores of a shared machine. The figures before are from earlier runs on `4a12fc92`.

| failure | before | after |
|---|---|---|
| The link between the coordinator and one leader breaks. | A containment and a repair never finish. | Both are done 2.3 s after their submission, which came 5 s after the break. |
| A leader is cut off from its shards only. | Its group's commands get 503 without end. | None of 1,200 fails from 15 s to 45 s. |
| A leader's fsyncs take 1 s. | p50 2.5 s; a repair takes 22 s. | p50 8 ms from 20 s on; a repair takes 0.8 s. |
| An owner runs 3 ms of each 100. | p50 0.7-1 s. | p50 815 and 610 ms in the first two seconds, then 6 ms. No command fails. |
| A zone with an owner and its standby is killed. | 62 s without service. | 9.0 s, by the earlier change for [zones](zones.md). |

In one more run, at a load average of 80, the last slow command ended 1.9 s after a leader's disk became slow, and 2.3 s after a leader was cut off from its shards. None failed.
`PartialFailureTest` requires normal latency after 5 s for nine failures in the simulator.

## Decisions

| option | result |
|---|---|
| Compare the round trips of probes, as first designed. | Not built. An overloaded holder is always slower than its idle alternative, and [probes have amplified congestion](losing-machines.md#probes-amplified-the-congestion) before. |
| **A probe measures only silence, and its reply says what the node's lack of CPU time costs.** | Chosen. A late reply counts as a reply. So a slow link moves nothing. |
| Tell denied CPU time from load by the scheduler's statistics. | Not built. They do not count the time for which a process is stopped. |
| **Count a late event loop only while the process uses under a fifth of a core.** | Chosen. The share is a guess. A container with a smaller quota looks starved under its own load, and only the comparison and the backoff limit its moves. |
| Let callers observe a slow owner. | Not built. Clients' requests have no calling process, so the owner observes for them. Its lateness counts five times, which matched the starved owner's latency within a factor of two. |
| Probe all the time. | Not built: every process would connect to every follower. An observer probes from a suspicion until all candidates are normal. |
| Require a majority of observers. | Chosen for owners. For a leader, a minority suffices after 3 s, since an owner without a standby would otherwise stay down. |
| Stop a slow leader's heartbeats. | Not needed. A transfer that does not wait for the entries in flight works, since the successor has them. |

The simulator first showed no verdict for a starved leader. Its model of Raft took each pause for a lost heartbeat, so an election came first. It now counts a slow process as responsive.

## When everything is starved

**Problem.** With all nodes on less than a core, leaders yielded 33 times in [one check](independent-check.md), and a removal of 285 requests took 114 s. A rehearsal with 1,000 processes on 32 saturated cores had
78 yields in six minutes, 33 of them with a broken link among the findings. The comparison was biased: schedulers run a thread first that has slept, so an idle follower is punctual on any host.

| option | result |
|---|---|
| Let a former leader report the delay that it had as the leader. | Not built. It ends the moves only after each replica has led once, and each move restarts a trace. |
| Require idle cores on the alternative's host (`CpuShortage`). | Not built. A container that is idle within a small quota would pass, and a busy host that would still give a fair share would not. |
| **The alternative spins a thread for 200 ms, and must get two fifths of a core.** | Chosen: `CpuTest`. It measures what the role would get. A failed test is not repeated for 10 s, so it adds at most 0.8% of a core. |
| Pause the trace before a verdict on the disk, to see whether the lag ends. | Not built. It would slow each trace that causes any lag. |
| **Allow a repair 500 ms of lag, and any lag on a leader that inherited it.** | Chosen. A lag that follows the role then costs one move. The price: a second slow disk in the same repair stays the leader. |
| Ignore unanswered probes only at a tick that is 250 ms late. | Too weak, by the rehearsal's logs: probes wait behind appends through many shorter turns. |
| **While the loop is late, count only a silence of 15 s.** | Chosen. Ignoring it for good would leave an overloaded leader's broken link unrepaired. |

Ten nodes shared one core with eight spinning processes for 60 s, at 40 commands/s with three removals. One run each. Other work loaded the core unequally, so only the counts compare.

| version | yields | new terms | removals, s |
|---|---|---|---|
| before | 5 | 10 | 19.7, 3.9, 2.8 |
| with `CpuTest` | 0 | 0 | 17.9, 8.0, 16.8 |
| with all rules, at a load average of 190 | 0 | 6 | 37.5, 4.6, 5.2 |

The rules for the disk and the backlog have tests in the simulator and of the judge, and no measurement of their own. In the last run, 14% of the commands failed. Raft's timeouts still elect another leader after a stall of half a second.

**At full size,** with 1,000 shards at 45,000 requests/s, no leader yielded during a removal or its lead-in. Thirteen owners gave up their shards, five of them on an observation
that had already ended, which is now withdrawn. Several leaders lost 45 to 70% of their cores to their hosts, and were the last to finish the trace. They stayed, since they still got over a fifth of a core.
Moving them would probably have helped. An idle follower's steal time cannot show that, since steal needs demand. `CpuTest` on all cores of both could, and was not built.

## What it replaced, and what stays

The judge replaced the counting in `ReachabilityMonitor`. It decides every move of a role whose holder still runs. It runs in that holder, so it cannot replace these:

| detector | why it stays |
|---|---|
| Raft's timeouts, leases | The holder has stopped. A lease is also what excludes a second owner. |
| `LeaderStallDetector` | The judge runs on the event loop that hangs, and a transfer needs the disk that hangs. Stopping the heartbeats from the appender's thread needs neither. |
| `MemberMonitor` | It moves no role from a live holder. It says which processes can get a copy, including those without any role. |
| The mass-failure rule of `FailoverControl` | The owners are silent, so they cannot judge. It compares as the judge does: an owner counts as failed relative to the owners in other zones. |
| Those of `MemberMonitor` and `ReplacementPlanner` | They delay copies of gigabytes and terabytes, by a minute and by hours, where a verdict costs one transfer. One threshold would be wrong for one of them. |
| The check of a failing store | An I/O error needs no comparison. |

**Left.** If no replica reaches everybody, the one with the fewest complaints leads, and nothing relays the rest. The admin API does not route around a broken link.

## Elections on slow disks

Doubling the timeout after each failed election would also slow down the retry after a split vote. `ElectionTimeout` instead takes twice the measured duration of a vote, up to 2 s, until there is a leader.
Ratis has no setter, so it writes two private fields. A new Ratis server for each change would reload the state machine.

The leader was killed while all three replicas had the delay, once for each. Before, [0 of 12 new groups](bugs/no-leader-on-slow-disks.md) elected a leader at 600 ms.

| delay of each fsync | new leader after | first command after |
|---|---|---|
| 350 ms | 1.7 s | 5.7 s |
| 600 ms | 3.3 s | 10.6 s |
| 1 s | 5.4 s | 18.4 s |

The limit of 2 s was [removed later](bugs/slow-votes-elect-nobody.md). A shard's lease is at most 3 s, so a group with slower fsyncs serves little even with a leader.

## A witness of a graceful stop

A replica needs both peers to start, because its disk may be an old copy. So a restart during the loss of a zone stopped its group until the zone was back.

| option | result |
|---|---|
| Refuse the stop. | Not built. A supervisor follows SIGTERM with SIGKILL, and a refusal would make patching impossible for the whole outage. |
| Give a token to both peers. | Unsafe. A run can start with one of them, and the other would later confirm the disk from before that run. |
| **Give a token to one peer, and write it to the disk after the last acknowledgement.** | Chosen: `StopWitness`. With real processes and the third replica down, a command succeeded 2.7 s after the start. |

A graceful stop lacks a witness only if both peers are down, and the group has then stopped anyway. A crash leaves no token, so that case stays a known issue.

## Limits of size

One run each, on a busy machine, with the files in the page cache. Times are CPU time.

| store | files | memory outside the cache | read of a present key | read of an absent key |
|---|---|---|---|---|
| 1 million keys, before | 44 MB | 1.6 MB | 7.2 µs | 1.5 µs |
| with partitioned, cached indexes and filters | | 15 KB | 10.5 µs | 2.2 µs |
| 10 million keys, before | 428 MB | 16.3 MB | 10.4 µs | 1.5 µs |
| with partitioned, cached indexes and filters | | 127 KB | 12.7 µs | 2.7 µs |

The block cache grew from 16 to 32 MiB, half of it for indexes and filters. A store whose filters exceed that half, from about 13 million keys, was not measured.

| scrub | page tables, 200 MiB | page tables, 2,000 MiB | time, 2,000 MiB |
|---|---|---|---|
| through the mapping | 420 KB | 4,140 KB | 0.5 s |
| with system calls | 12 KB | 4 KB | 1.1 s |

A pass starts at a random file, which needs no stored cursor. It still takes as long as before.

**Left.** The ids of joined processes are not reused. A removed process's entry is also what makes nodes refuse its name and certificate, so reuse needs a separate list of refused names. [That came later](bugs/process-ids-run-out.md).
