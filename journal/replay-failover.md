# Keeping a replay's progress

## Problem

Any change of a log leader or of the coordinator restarted all engines. [The first design](replay-protocol.md) chose that because results can shrink: peers hold calls and replies that a successor may never send or retract.
The goal was that a failure costs only the failed machine's work, and at most 1.25 times the duration if it strikes halfway.

## Options

Only the last was built. [The protocol](../docs/replay-protocol.md#recovery) describes it.

| option | verdict |
|---|---|
| Restart all engines, with a cache of executors' results. | Engines and messages take most of the CPU, and would be repeated. |
| Replay the peers' logs in their original order. | It repeats the tentative work too, and a report arrives before its caller has a link. |
| Let survivors derive their messages from their calls. | Free without failures. But it decodes every call, unchanged leaves keep no state, and it depends on all of the engine's inside. |
| Connect a new engine at once. | Its first answers precede its folds, so every survivor would roll back to the start. |
| Reuse the predecessor's revisions. | Most are published only at the end, and a deposed leader can still append more. |
| **Log the bytes, compact them at the successor, and withhold its output.** | Built. A run without failures only copies each message once more on each side. |

## Decisions

- **A withdrawal restores a link, and does not guess a state.** "Not invoked" is wrong for an original callee whose caller the successor never loads. So such a callee registers, and the ordinary rollback decides.
  Only a new callee is retracted directly. If a quiescent round still has such a binding, the run starts again: a check, in place of an argument about lost records.
- **All ended passes are repeated.** The predecessor's end offsets and refuted stops are lost, and it may have sent only some of a pass's joins.
- **A further failure replaces the recovering engines too.** So no engine is a successor and a survivor at once. Successors with one id talk to each other directly, which covers a lost zone.
- **A new round starts.** The successor's history is minutes longer than the round's. In the old round it would run callees whose records the survivors lack. The round's number also dates the quiescence counts.
- **The closure names a run id for each shard**, not for its group, since revisions move with their streams.
- **Removals on the engine still restart.** A temporary withdrawal could taint a request, and no message takes that back.

## Measurements

Real processes on 16 cores of a machine with a load average of 40 to 130, with `incident-local.yaml` scaled to 48,000 reruns. Each figure is one verified run, in the order shown. The fault strikes at half of the first run's duration.

| log groups | commit | seconds |
|---|---|---|
| 8 | `74dac15f` | no fault 31.1, **leader 30.5**, **coordinator 24.7**, no fault 23.1 |
| 3 | `74dac15f` | no fault 35.7, **leader 35.3**, no fault 29.2, **coordinator 32.3** |
| 3 | `4ff88009` | no fault 28.3, **leader 38.0** |
| 3 | `f9106a07`, before | no fault 28.0, **leader 72.8**, whose verification we cut short |

Runs without a fault differ by up to 35%, so these do not show that the goal is met. One pair misses it, with 1.34 for a third of the leaders. Of 8 groups, the killed one was the last, which has no hot key.

A run of `many-groups.yaml` had eleven unplanned recoveries, ten of them in the same two groups, at a load average of 150. It took 169 s, and was verified.
[Full collections](bugs/code-cache-collection-causes-elections.md) are the likely cause.

**Without a failure**, `ReplayBenchmark DIRECTORY 1 3 medium history.commands=100000 history.distinct_queries=3 cluster.log_groups=8` logs 80 MB for 20,906 reruns. Uncompressed, that raised the engines' accounted memory from 186 to 266 MB.
Compressed, it is 214 MB, or 1.4 KB more per rerun, and all but the last chunk of a log can spill. The compression takes 0.6 of 34 CPU s, by the threads' clocks. The copying was below the noise of that machine.

## What went wrong

- **Random failures proved little.** 4,555 recoveries agreed with the oracle at the first attempt. But with 1,500 seeds, the same test caught only one of six planted violations that each skip one kind of withdrawal.
  A successor mostly passes through its predecessor's tentative states, and then corrects them itself. Failures just before a retraction, and histories in which a value changes back, catch all six.
  Four further rules have no test that was shown to catch their violation: the repetition of the predecessor's joins, the undoing of passes, the forced report after an unconfirmed binding,
  and that a former successor drops no report.
- **A callee without ops has no record**, so it cannot register, and its binding restarted the run. It now activates its caller.
- **A concurrent change made callers wait for the answer to each input.** A successor then waited until its release, and 20 requests cost the survivor 80 evaluations instead of 0. It now gets the logged report as a guess.

## What stands in the way

| obstacle | consequence |
|---|---|
| The successor computes its part again, and the others soon wait for it. | If that group's CPU sets the pace, a failure halfway costs up to half of the duration. A follower would have to compute too. |
| Passes are undone and repeated. | A failure late in a replay with many stops costs all groups those passes. |
| Logs are never compacted. | They grow with a plan's rounds, in the spill file. |
| A change of the layout restarts the run. | Messages and revisions are addressed by the groups of their keys. |
