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

The price is that effects depend on the coordinator while a principal is contained. If the closure cannot be traced at all, the
containment records why, and holds only the principal's own effects.

## Measured

`untaint contain` on `medium.yaml` (74 shards, 2 log groups) while its history loaded at 1,500 to 2,600 requests/s. Other work kept the 32 cores at a
load average of about 110. The principal had no requests. From the command's call until the report that it was in force, five runs took
1,080, 468, 263, 255 and 281 ms, and lifting took 132 to 464 ms. The delay of effects during a large first trace was not measured.
