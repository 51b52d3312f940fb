# Containment

## Problem

One command must stop a principal on every shard within 2 s, survive restarts and failovers, and keep the effects that the principal has
tainted from reaching the outside world. It may cost the call path nothing while it is unused.

## Where the state lives

| option | verdict |
|---|---|
| The coordinator tells the shards, as it does with runs | Rejected. A shard that restarts while the metadata group is down would serve the principal again. |
| Each shard saves it in its stream | Rejected. A shard that was down during the command has nothing saved. |
| Each log group saves it, and every shard directive carries it | Chosen. A shard already serves nothing before its first directive. |

The check is in admission, not at the ingress: a command that arrives during a restart is parked there before any directive is known.
Unused, it is a loop over an empty list for each client command.

## Which effects are held

These were reasoned about. Only the last was built.

| option | verdict |
|---|---|
| Push the members' effects of a plan that is refreshed every 2 s | An effect without a delay is executed within milliseconds, so no plan ever knows it in time. After a failover the plan starts from nothing, and a restarted shard would release what it had held. |
| Hold every effect | Stops all honest payouts and emails for as long as the investigation takes. |
| Ask before each attempt, and answer after a trace round that began later | Chosen. No tainted effect escapes. Honest ones wait for three rounds of at least 100 ms, and for as long as there is no run. |

The price is that effects depend on the coordinator while a principal is contained.

## When a trace ends, narrows or restarts

The first design held only the principal's own effects once a trace was refused. That was wrong: when a plan took the shared memory budget,
every held effect was executed, with `in_force: true`. A hold is not durable, and each run derives it again. So every way in which a later run can
find fewer members was examined.

| cause | options | chosen |
|---|---|---|
| Refusal for memory or size | Fail open, as before. Or reserve a part of the budget: a closure can outgrow any part. Or hold everything and retry. | Hold everything and retry. |
| The closure fits once, but not twice | Without a priority the repair is refused, and only a lift frees the memory, which executes the effects. | The containment yields to the repair. An unread plan yields back after 30 s. |
| The forgery ages past the retention, and the run restarts | Durable holds keep the old effects, but new readers of the forged value pass. Holding everything stops all payouts for good. A limit on the pin has the same end. | Pin the history from the oldest member, without a limit, and warn. Groups pin by their saved policy, so a deposed coordinator cannot expire it. |
| A member predates the retention | A refusal would be permanent, and would stop all effects. | Trace what is left. The principal's own expired requests count as tainted. |
| A later `from` | Ignore it, or refuse it. | Refuse it in the state machine, unless it is confirmed. |
| Two principals pass an `at_least` only together | One run for all misses writes that cancel out. All subsets need up to 65,535 runs. | One run each, and one for all. |
| An applied plan excluded a request | Up to 250,000 ids are too many for the policy, which every shard directive carries. | Keep them in the repair's selector, and send them with the run. |

A lift without `max_held` is still accepted, because documented scripts call it that way. The console always proposes a bound.

## Child requests

They are refused at the receiver's admission. A check at the sender would miss a delivery that is already in transit or parked.

## Requests that still run

The independent check emitted, slept and then read a forged value. The effect was traced and executed during the sleep. A child's effect escaped likewise,
when its sender read the value later. So the trace must begin after the request and all its ancestors have ended. Only the last option was built.

| option | verdict |
|---|---|
| Wait for the root call's last record in the history | A crash leaves none, so a clean effect would wait for the lift. A record also names only the parent. |
| A barrier: wait for all requests that ran when the effect was due | It needs no ancestors, but one sleep of 10 minutes, or one shard that is down, stops all effects. |
| Deliver no child before its sender has ended | It misses the children from before the containment, and delays those that emit nothing. |
| Query the shard in each id, and walk up the senders | Chosen. No format changes, and no cost without a containment. A long chain of senders is walked once, then cached. |

An effect that has waited 1 s returns to a queue that can spill, so one request's effects cannot fill the 16 MiB of checks.

This does not make taint final. A request may have read the write of a running request that is tainted later. Excluding that needs a trace from every
running request, or the barrier, repeated until no writer runs. An abandoned callee is noticed only if its caller's step is in the root call's group.

A contained principal's running requests still finish. They are members already, so their effects and children are held, and a repair undoes their writes.
Aborting them would leave half a transfer behind if the containment turns out to be a mistake.

## Why the simulator missed these

The old invariant checked only the principal's own effects, which the shard held without any trace. So it passed however wrong the trace was.
The runs also had an unlimited memory budget, never repeated a containment, and had no exclusions.

The invariant now computes the requests that every valid closure has (`TaintBounds`). That alone was too weak, since the random traffic rarely had
anything due during a containment. So the workload now forges a field, and keeps emitting effects that depend on it. Seeds of 2,000 that report a planted bug:

| planted bug | random traffic only | with that workload |
|---|---|---|
| A refused run answers checks | 3 | 56 |
| A later `from` needs no confirmation | 8 | 85 |
| The history is not pinned | 0 | 4 |
| Child requests are not held | 0 | 179 |

The last row also exposed a bug in the new invariant, which the first column includes: it took a child as known only from its first step.

## Measured

`untaint contain` on `medium.yaml` (74 shards, 2 log groups) while its history loaded at 1,500 to 2,600 requests/s. Other work kept the 32 cores at a
load average of about 110. The principal had no requests. From the command's call until the report that it was in force, five runs took
1,080, 468, 263, 255 and 281 ms, and lifting took 132 to 464 ms. The delay of effects during a large first trace was not measured.
