# Child requests that are older than the retention

## Problem

The tracer refused a closure with an id from before the retention, since such a request may have expired steps. But a child request gets its id
when it is sent. One honest child with a long delay, which read a forged value, made the attack unrepairable.

A child's history is complete if its first step is retained. Only one log group has that step, and every group must know.

## Options

None was measured: the cost is one id and one time for each such child.

| option | verdict |
|---|---|
| Trust the time of the step that was tainted | Wrong: a request can sleep, or wait for a callee, for any time. |
| Carry the start time in every step of a child | It costs bytes in every such record, and stored histories lack it. |
| Groups report counts of old and of proven members | The groups' histories start at different times, and a count names no request. |
| **The group with the first step sends its time along with the members** | Chosen. A round is complete only when no batch is in transit, so a member that is unproven then is refused by name. |

The refusal now comes at the end of a round, not at the first old id.
