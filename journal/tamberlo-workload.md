# The Tamberlo workload

## Problem

The benchmark must hit several figures at once: a mean of 10 calls per request with a median of 6 and a p99 of 60, at least 8 steps
per member, and about 333 tainted requests per forged one in only 10 million commands. Each is easy to meet by accident in a way that
makes the run easier, so each is measured, in a test and in the result.

## Call trees

The business logic fixes 2 to 15 calls per request. The rest go to the generated services, in a tree whose size and depth the client
puts in the request.

- A lognormal with median 6 and p99 60 has a mean of 9.8, but a request cannot make fewer calls than its fixed ones, and that floor
  raises the mean. So the tail has one free exponent, solved by bisection for the profile's mean.
- The mean counts a child request's calls with its sender, so 45,000 requests/s are 450,000 calls/s.
- A third of a command's supporting calls add to a counter, and the others check it with `atLeast`. With a `get`, one tainted command
  would taint every later user of that key, and the closure would measure the filler instead of the incident.
- `WorkloadTest` runs the real handlers in memory and compares calls and depth with the generator's plan, request by request. The
  planned call count is also the minimum number of steps that the oracle demands of an acknowledged command.

## Size of the closure

`IncidentModel` runs the history twice in memory, as it happened and without the closure so far. That gives the closure without a
cluster, and without the live traffic, which adds to it. The number of sellers is the main parameter.

| profile | sellers | commands | closure | steps per member |
|---|---|---|---|---|
| small | 30 | 42,293 | 15,161 | 8.9 |
| small | **16** | 50,766 | 19,374 | 8.8 |
| medium | 1,000 | 1,056,233 | 173,593 | 8.7 |
| medium | **700** | 1,055,893 | 204,366 | 8.7 |
| full | 10,000 | 10,558,900 | 1,731,441 | 8.7 |
| full | **6,000** | 10,554,905 | 2,140,780 | 8.8 |
| medium, hot field forged | 1,000 | 1,056,233 | 605,975 | 8.8 |

`explosion.yaml` has 36 million commands, extrapolated from the last row's 57%.

Wrong guess: an earlier attack would taint more. With 20 sellers, ending it at 10% of the history gave 13,252 members, and at 60% gave
15,901, because legitimate rate changes overwrite the forged rates.

Checkout reads the seller's asking price, and repricing writes a separate suggested price. If checkout read the repriced field, a forged
rate would undo sales, which must stay.

## The ledger

Posting the debit and the credit on different keys would unbalance the books whenever a killed shard fails a request midway, repair or
not. So a seller's four accounts are fields of one key and change in one step. The platform's fee counter is the cross-key check: it
equals the sellers' fees, and may only lag when nodes were killed.

## The generator

- Request *i* is a function of the seed and *i*, so threads and processes share a phase by index, with no coordination.
- Queries and commands have separate connection pools. Otherwise commands held by the fence would take every connection, and the
  generator would report held queries that the cluster never saw.
- The first version opened a connection for each queued request. Against a trivial server in the same process at 45,000 requests/s, the
  stall of a cold JVM exhausted 20,000 file descriptors within seconds. A pool now has at most 4 connection attempts at a time.
- Percentiles and ratios are computed afterwards from a log of 24 bytes per request, because whether a request is a member is known only
  after the repair.

Cost at 45,000 requests/s against a trivial server on loopback, one 5 s run each on a busy machine:

| threads | cores | p50 / p99 |
|---|---|---|
| **4** | 2.0 | 0.3 / 0.8 ms |
| 2 | 1.2 | 0.4 / 3.7 ms |
| 1 | saturated | seconds |

`full.yaml` has 4 threads, because the generator's own p99 must stay below the 1 ms that the benchmark has to resolve.
