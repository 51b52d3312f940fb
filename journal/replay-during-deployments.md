# A replay during a deployment

This entry is model-written.

## Problem

An executor judged a request by the code of its own process. One outdated process that lacked a handler made a replay remove honest requests as `not_resubmittable` or
`not_reproducible`, although the service's other processes had it. A seed of `RandomResubmitTest` showed that, and the test was then changed to keep the handler, which hid it.
A second case came up in reading: a plan's engines keep their results, so a plan that was applied after the missing code had been deployed still removed the requests.

## Options

Only the last was built.

| option | verdict |
|---|---|
| The executor defers such a task, as for a waiting child request | A service that has really dropped the handler never gets a plan. |
| Send the task to another process | A group's leader reaches only the owners of its own shards, and only a shard knows which version ran its steps. A service with one process is not helped. |
| A confirmation for each stop that code causes | The operator cannot tell an outdated process from a removed handler either. |
| **The coordinator compares the processes' code** | Chosen. The engine is unchanged, nothing is stored, and a replay without such a stop never waits. |

A task's result says whether the process's code has stopped an item, with a digest of that code. Heartbeats have the same digests. `DeploymentCheck` completes no round while a process
of the service has other code, and starts the run again once none has the code that gave a stop.

- A handler that only lacks `RESUBMITTABLE` is common. It is compared by the names of the resubmittable handlers alone, so a canary of another version delays nothing.
- No rule can tell a service's only process with outdated code from a service that has dropped the code. Missing code therefore counts only after 15 s without a change. If the right code comes later, a resubmit restores the requests.
- Processes may differ for days. After 60 s a plan is given, with `blocked_on`. The commit still waits.
- A process without a heartbeat for 15 s has no say, so a lost machine blocks no repair.

`RandomResubmitTest` has its outdated processes again, and so do the runs with all kinds of repair, whose oracle expects every request to be kept. `ReplayDeploymentTest` has the five cases.
