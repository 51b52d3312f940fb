# Keeping a repair's progress

## Problem

Any change of a leader or of the coordinator discarded every tracer, feed and saved member. [The first design](repair-protocol.md) chose that
because members depend on the order of tracing: a successor may not find again what its predecessor sent to only some peers.

## Options

These were compared by reasoning.

| option | verdict |
|---|---|
| Log each batch before sending it. | One commit per link of a chain. |
| Start new tracers from the saved members. | Every group folds again, and the feeds restart. A plan saves nothing. |
| Let the followers trace too. | Three times the CPU on machines that usually host other groups' leaders. |
| Keep the tracers, and unite what they have. | A member can arrive before its cause, which the failed leader then takes with it. It would then have no justification. |
| **The same, with causal delivery.** | Built. |

A batch belongs to a source, which is one tracer, and no longer to a run. It carries its sender's vector of counts, and the batches of one call are
delivered together, because they are sorted by id and not by cause. So each survivor's set is closed under causes, and so is any union. The
coordinator stores nothing more: a round is still complete when all vectors are equal.

The new leader still folds its own group's fields again. One group's part of 625,000 members took 8.3 CPU s and 1.4 s in a JVM that had never
traced, and 1.9 CPU s and 0.5 s after the warm-up (one run each). So followers now warm up too.

## A node that fails in the fence

An attempt's timeout doubled with each abort, so the second failed shard held all commands for 1 s, and the third for its whole lease. Closing
its stream inside the fence would fail the running commands of a shard that is only slow. Instead, groups report how long a shard has sent
nothing, and 200 ms abort the attempt. Only that timeout then grows, by a quarter. The next round waits for a status from every shard.

In `RepairFailoverTest`, three shards fail in three successive fences, and no other command takes 400 ms.

A group that has not prepared may abort on its own, as in any two-phase commit. It does so after 250 ms without a directive. A group that has prepared
cannot know whether the commit was logged, so it still waits for the election.
