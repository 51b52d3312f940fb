# A process's fault is no handler's result

**Problem.** Three faults of a process reached the history as if a handler had caused them, or did not reach it at all.

## A full heap

An `OutOfMemoryError` failed its handler, so a child request stayed half done and unlisted. On the shard's thread it left a partial record.

| option | verdict |
|---|---|
| Halt the JVM | An embedding server has not asked for that. |
| Refuse to start without `-XX:+ExitOnOutOfMemoryError` | It breaks programs that follow the manual, and misses direct memory. |
| **Abort the step, and discard the session if the shard's own code fails** | Chosen. Both paths existed, for timeouts and for exceptions. |

The aborted step records its reads. A child request runs again, and shares the bound of timeouts: 6 attempts and 2 minutes, after which it is listed as interrupted. An operation in a repair blocks that repair.
The tests inject the error. A really full heap was not tested, and it can still end the event loop's thread outside the shard's tasks, which stops the process's shards until a failover or a restart.

## A long task

Reports of a stalled event loop counted for 10 s, since the log group cannot tell a starved loop from a blocked one. Starved cores prolonged one step to 11.7 s, with 0.46 s of CPU time for the loop.

| option | verdict |
|---|---|
| A limit of 20 s | It adds 10 s to each outage after a blocked loop. |
| Handlers on their own threads | 7% more CPU in an earlier measurement, and a step's commit stays on the loop. |
| **The process decides by the loop's CPU time** | Chosen. It reports while that time grows and is below 10 s. The group accepts reports for 60 s. |

A blocked or spinning loop fails over as before. `StallClassifierTest` and `StalledOwnerTest` check both halves. It was not repeated on starved cores.
