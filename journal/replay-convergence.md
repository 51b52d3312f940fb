# Making a replay converge

This entry is model-written. It follows [the throttle of untainted readers](bugs/throttle-starves-untainted-readers.md) and [the chain of stops](bugs/replay-diverges-behind-chain-of-stops.md).
All times are single runs with the C1 compiler, on 4 cores of a machine with a load average of 40 to 100, unless stated. Options without numbers were rejected by reasoning, and not built.

## What to throttle

A request is known to be tainted only after it has run. Behind a chain it is not known even then, since the engine has not reached the field that it reads.

| option | verdict |
|---|---|
| Limit the steps that touch a dirty field | It is exact for a forged setting. But the request has started, so it can time out half applied, and the replay then stops it. It never applies to a chain of new keys. |
| Hold the response of a request that has touched one | It leaves nothing half applied, but slows only clients that wait, and has the same blind spot. |
| Count reruns in the engine, and arrivals on the shards | The two counts cover different periods, and a shard's few requests give a noisy ratio. The revisions' counts arrive only at the end of a round. |
| **Sample the history that the engine has just passed, and limit the starts of root calls** | Built. Changed and unchanged requests come from the same records. It costs nothing until a replay falls behind. |

`ThrottlePlanner` splits each handler's sample at the characters of its keys, until a part has only changed requests. So a hot key, a tenant's prefix and a whole handler are one mechanism.
The longest common prefix would not do: a sample from `entry1234` to `entry1500` gives `entry1`, while the clients are at `entry7000`. It takes the shortest that excludes the others.

The first version also throttled `u33`, `u80` and `u57` where 83% of a handler's requests were tainted at random: such runs of 16 occur by chance. A prefix now needs 1/32 of the changed requests.

| live traffic, beside 200 or 300 untainted commands/s of the same handler or service | rounds, in s | to `done`, s | untainted throughput |
|---|---|---|---|
| a chain reads the forged field of a key whose other field the untainted ones read | first 9 | 14 | 0.98 in the worst 10 s; the report had 0.05 |
| 64 clients read a forged setting from 10,000 keys, on saturated cores | 9.1, 7.4, 1.3, 0.6, then 0.3 to 0.4 | 21 | 1.00 |
| the same from the untainted ones' keys, so that nothing tells them apart | 5.6, 6.2, 5.1, 5.1, 2.0, 0.4 | 25 | 0.88, and 0.5 to 0.75 in the last 7 s |
| a chain of stops across 2 groups, 300 links/s, on 16 cores | 38, 28 | 67 | 1.00 |

In the third row the two promises conflict. The last resort throttles the whole handler, once a round of 4 s or more has outlasted a throttled one, and only if a quarter of its requests are tainted.
A budget that keeps 70% of the untainted ones was not built: with it, that replay would never end.

## When to throttle

Waiting for the second round costs the whole divergence once more. So the coordinator follows the **frontier**, the time up to which the history is replayed. Between two passes all engines are idle and report the cut,
which showed as a progress of 100% during a chain of stops. The frontier is therefore bounded by the last stop that was decided.

Only history from the last 30 s before the run counts. A dense burst of an hour ago says nothing about the live traffic.

**Pacing** subtracts the requests that the throttles prevent from the demand. That alone left the share at its floor for 5 s after a throttle had started, and the calibration then took 89% off the demand.
The loss until then was mostly the tainted requests' own. It is now dropped at the first throttle. Before a throttle starts, the controller still cannot tell whose loss it sees.

## A chain of stops

Link n stops only in a pass without link n - 1, so the specification needs n passes. Only their cost can fall.

| option | verdict |
|---|---|
| Remove a stopped request at once, and number the passes by causality | Not exact. Another group's rerun, in a history that was never computed, can restore the value that the next link reads. |
| Detect quiescence among the engines | It saves two of about seven messages in sequence per link. |
| **Local passes, which the coordinator takes back if another engine had any work** | Built. Passes could already be undone. An engine may end as many as it has just had alone, from 3 to 512. |

| | before | after |
|---|---|---|
| 2,000 links in one group, on an idle cluster | 10.6 s | 2.0 s |
| decisions for 500 links, in `StopChainTest` | one per link | under 20 |
| 1,000 links/s in one group, with the throttle | 36 ms per link | 1.7 ms per link: 7,632 in 13 s |

In both runs of the last row the chain ended early, probably at a missing entry, and the first had a much busier machine.
With a minimum streak of 1, 250 random seeds had 37 decisions after local passes, and no failure. None of those was taken back, so `StopChainTest` covers that.

## The 72 lost requests

The [full-size replay](full-size.md) did not record why it lost them. Two verified replays of `small.yaml` with a generated history lost none, of 11,835 and of 11,992 reruns.
The second had 1,100 requests/s on saturated cores, and a command p99 of 1.5 s. So the reasons are still unknown. `bench` now prints them by handler.

## What stands in the way

- A link that crosses groups costs about five messages in sequence, and two for its decision: 25 ms in the run above. Only the throttle ends such a chain, after up to twice the time of its backlog.
- Each idle output of an engine lists the bases of all its changed fields, so such a chain also has a small quadratic term. It did not show up to 2,700 links.
- A plan throttles nothing. Its first round ends, since its cut is fixed, but its later rounds can grow, and an apply waits for the running one.
- The random runs do not check which requests a throttle delays. `ReplayConvergenceTest` does, in two shapes.
