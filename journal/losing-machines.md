# Losing machines among 1,000 shards

**Problem.** Placement, standbys and failover had never run with 1,000 shards. The target: `thousand.yaml` loses a log machine and 1% of its service machines in
mid-repair, is at most 3 s slower, and keeps 90% of its throughput. [Performance](measurements-to-0.2.md#on-1000-shards) has the method.

**Result.** Both runs are verified, at a third of the load. The repair was 6.1 s slower, and kept 88.5%. So all three figures are **missed**.

## Changed before the run

`ThousandShardsTest` found nothing at this size in the simulator. These came from reading, and from a rehearsal on nine machines. No gain was measured alone.

| finding | change |
|---|---|
| Each standby was on the next process, so all shards of a lost host went to the next host. | A rotation per service. The shards of two hosts went to 15. |
| A host with a hot key kept its other shards, since only a process without a shard took one. | An overloaded host gives shards to any process. |
| That rule chased the bursts of the verification. | The overload must last 10 s. Shards still moved out and back during the large run's verification. |
| The pacing took the clients' wait for a failover as the repair's cost. | It starts again after a failover. |

## At peak load

The new cluster got 45,000 requests/s at once. After 45 s it completed 1,469, with 28 failovers and no fault. On the busiest service machines, the process of the network's
tunnel used a whole core. Its unverified repair took 28 s. Earlier runs had loaded their history over HTTP, which also compiled the code and opened the connections,
about 10,000 sockets per machine. A generated history does neither. We did not separate that from the capacity of the network, or from the probes that callers
send to slow shards. The next run should set `timing.ramp_up_seconds`.

### Probes amplified the congestion

A call without an answer for 150 ms starts probes to the owner and the standby, and each held call repeats them. `CongestionTest` delays the messages between 80 simulated
processes by 200 ms, and those to every eighth by 1.6 s. It does not model bandwidth, so it shows the amplification and not the collapse.

| callers | probes for 2,500 calls | moves in 10 s |
|---|---|---|
| judge each shard alone | 23,858 | 2 |
| **take late answers from eight hosts as congestion** | 2,183 | 0 |

A failed owner never answers, so lost machines do not look like congestion. Calls are still held after 150 ms, since a longer timeout would lose more commands in a real failure.

## The run with faults

| seconds | event |
|---|---|
| -16 | The fee counter's owner gives it up, because two callers got no response. So it was not on a lost machine. |
| 0.8-1.7 | Three machines are cut off. |
| 1.9 | The log group has a new leader. |
| 2.4-2.7 | Standbys take over 20 shards, with the configuration key. |
| 4.3 | The closure is complete, 1.5 s later than without faults. |
| 4.6-7.3 | Three fences are aborted, and the fourth commits. |
| 8.5 | All shards but one have swept. |
| 10.3 | The last one, `ledger-20`, has swept, in 2.9 s. |

So the failures cost tracing 1.5 s, and the other 4.6 s came after it. The first fence waited for three shards on one machine, whose host took 25 to 50% of its CPU time,
also before the faults. The next two waited for one other shard. The query p99 was already 3.4 s when the lead-in began. With one
run of each kind, we cannot say how much of the 4.6 s the faults caused.

Afterwards, callers were changed to probe a standby 4 times per second instead of 20, and a few callers no longer move a shard within a second. Neither was measured at this size.

### One step can abort several fences

The last three fences took 502, 973 and 500 ms. A write that waits for a confirmation counts as a running step, and a fence aborts it only after 2 s. In the simulator, one such
write gives fences of 512, 1,004 and 504 ms. So that is the likely cause, although the logs do not name the step, or why its confirmation was late.

| option | result in the simulator |
|---|---|
| Abort the step sooner. | Not built: it would fail a request whose caller's log is only electing a leader. |
| After an abort, the shard reports the step, and staging waits for it. | Holds of 512, 1,001 and 241 ms. The second fence started before the report arrived. |
| **The shard reports it from the start of the fence.** | Under 1 s of holds in total. |

The repair still waits up to 2 s for that step, but other commands run meanwhile.

### The slow sweep

`ledger-20` ran on the machine that lost the most CPU time to its host: 33% in those seconds, with 5% idle, against 2% on the median machine. Its slices took 878 ms, and those of
the next slowest ledger shards about 200 ms. It never waited for the log or the store. The machine was as slow before the faults, so the pacing was not changed.
