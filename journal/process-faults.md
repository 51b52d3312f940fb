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
The tests inject the error. A really full heap was not tested. Outside the shard's tasks, the event loop [closes its connections and goes on](bugs/full-heap-ends-event-loop.md).

With 1,000 processes on one machine, one could not start a thread while it read a shared ring. No JVM option covers that, so its loop ended, and it accepted connections for minutes without answering.
Such an error now closes that connection, as it does for a socket. And a node that is a process of its own exits if a loop ends, or any thread has an uncaught `OutOfMemoryError`. `NodeMainTest` covers the exit.

## A long task

Reports of a stalled event loop counted for 10 s, since the log group cannot tell a starved loop from a blocked one. Starved cores prolonged one step to 11.7 s, with 0.46 s of CPU time for the loop.

| option | verdict |
|---|---|
| A limit of 20 s | It adds 10 s to each outage after a blocked loop. |
| Handlers on their own threads | 7% more CPU in an earlier measurement, and a step's commit stays on the loop. |
| **The process decides by the loop's CPU time** | Chosen. It reports while that time grows and is below 10 s. The group accepts reports for 60 s. |

A blocked or spinning loop fails over as before. `StallClassifierTest` and `StalledOwnerTest` check both halves. It was not repeated on starved cores.

## A step that leaves no record

If a forged value makes a step end or block its process, its caller sees an outage, and may write a fallback. [No exact fix exists](bugs/aborted-step-recorded-no-reads.md) without a commit for each read:
the records equal those of an ordinary crash.

So the caller records the target of each call that it has sent and that got no reply, before its next step. The list `lost-replies` has the surviving callers whose target service has a key that the repair corrects, and says whether that is the target key.

- Undoing those callers would undo honest requests after each crash.
- The callee's next owner could record the call instead, but the caller cannot wait for a shard that is down.
- The two ends are in different log groups. The server joins them by a hash of the key, and reads the repair's keys only if a reply was lost.
- The list ignores when the key was corrupted, so it can have too many rows.
- It first had only the calls on corrected keys, and so lacked a caller whose callee had called such a key in the same process. A process hosts one service, so the service bounds that case.
- It needs no confirmation, since no answer of the operator would change this repair. A second repair by request id removes a caller.
  The coordinator lacks the join, so its check would follow each crash under load, and a crash in mid-repair would return the repair to `planned`.
- A request whose root dies in the step has no caller, and is not listed. It has made no fallback write, but keeps its earlier steps, as after any crash.

**The cause cannot be known,** even from a process that outlives its lease and knows which step was running:

1. The caller decides at its timeout or at a lost connection. Until then, all messages and records equal those of a paused or failed machine.
2. The process may never return, so a repair cannot wait for it. A later record would miss the repairs in between.
3. The stream has another owner by then, and a record observes the key at its own position. It would blame values that the step has not read, and miss those that were overwritten.

`LostReplyTest` checks the list in the simulator, and `LostReplyListTest` on real processes. The simulator's random runs have no invariant for it.
