# Returning leadership to the preferred replica

**Problem.** A machine that led two groups cost a repair 2.7 s ([many machines](many-machines.md#leaders)). A late JVM at the start, or any
failover, left the leader on the wrong machine for good.

## Options

| option | why not |
|---|---|
| Ratis priorities | They transfer as soon as the log matches, also in mid-repair, which restarts the run. An election also waits for an absent peer of higher priority. |
| The coordinator orders transfers | It would need each replica's health and a new message. A group's leader already knows from its directives whether anything runs. |
| The preferred replica starts an election itself | Under load its log is never the longest, so it deposes the leader and loses. |
| **The leader checks the preferred replica, pauses its proposer and calls Ratis's transfer** | Chosen, and the only one built. |

## Decisions

- **The applied index counts, not the match index.** A restarted replica matches the log long before it has applied it, and a new leader
  serves nothing until it has.
- **The proposer pauses first.** Ratis refuses entries during a transfer, and our proposer takes a refusal for a failure of the replica.
  If the transfer fails, the queued commands are submitted as usual. If it succeeds, shards resend at the new leader's first directive.
- **Any run blocks a transfer**, also that of a finished plan. A new leader would have to trace the plan again, and its apply would then
  take longer than the placement saves. The price is that an unapplied plan or a containment keeps a leader misplaced.
- **The stable period doubles with each attempt.** A preferred machine that passes the check but cannot hold leadership under load would
  otherwise cost a failover every 5 s.
- A repair that is created during a transfer starts its run again, a few milliseconds into it.

## The pause

Three log nodes and two shards ran as processes, on a machine with a load average of about 60. Four clients sent commands, with a median
latency of 8 to 14 ms. We killed and restarted the preferred replica three times, so each new leader ran cold code. No command failed.

| transfer | took, ms | slowest command, ms | note |
|---|---|---|---|
| 1 | 97 | 228 | |
| 2 | 77 | 198 | An earlier attempt gave up, because entries were still in flight after 100 ms. |
| 3 | 323 | 1,177 | A thousand other JVMs had begun to start. |

It was not measured on an idle machine or at peak load. In the [run with 1,000 shards](thousand-processes.md), all four groups lost their
leader, and were back on their preferred replicas 9 s after the elections.
