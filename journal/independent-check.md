# The independent check

Made by a model that had written none of the code, once for 0.1.0 and again after the speed work that followed it. **No run of those two violated
durability, exactness, exactly-once compensation, atomic visibility or the effect report.** The second check found two availability
regressions, both now fixed. The goal of 80% goodput under overload is still missed.
A [third check](#results-after-the-field-cache-and-the-parallel-reports), on one machine, covers the commits up to `c4def09`.
A [fourth check](#the-check-of-the-seven-rules) covers the commits from `bc612d4` to `f271f3a`. **It found seven violations**, all now confirmed fixed.
A [fifth](#the-check-of-failover-and-resumption) covers failover, resumption and spares. **It found four more**, of which three have fixes. Its last commit is `f8de89b9`.
A [sixth](#the-check-of-replay) covers replay, up to `9af0cf38`. **It found one more**, now confirmed fixed.
A [seventh](#the-check-of-backups-causes-and-the-sweep-after-done) covers backups, causes and the sweep after `done`. It found no wrong answer and no loss.
An [eighth](#the-check-of-release-030) covers zones, chains, deployments and the upgrade to 0.3.0. It found neither.

## What is promised, and how it was checked

The promises are those of the requirements and of [Guarantees](../docs/guarantees.md), with what [Internals](../docs/internals.md) and
[Operations](../docs/operations.md) add.

| promise | mechanism that changed after 0.1.0 | check |
|---|---|---|
| Durable: a write follows the records of its reads | Overlapped reads; an entry goes to one follower first | Host faults; `lost reads` |
| Exact | Counters traced by their sums, evicted blocks, the new sweep | All recorded runs; the tracer's property test |
| Exactly once, and a stalled repair says so | The new sweep; tracing during the fence | Faults in `staging`, `fencing` and `applying` |
| No mix, and no member writes again | Held commands are released without a lookup | The same, with commands that sleep across the fence |
| Every effect is reported | Statuses in batches | The same, against the effect sink's record |
| A killed or paused peer costs only time | Rings in shared memory; connection limits | `unix_sockets_enabled` in the host, targeted and latency runs |
| A failover or a leadership transfer fails no request | Leadership transfer | Latency runs |
| A failure stays within its group or shard | Reservations | [Finding 9](#findings) |
| 0.1.0's data opens whole | A new record type | An upgrade in mid-repair |

Not checked here: 70% throughput during a repair (these repairs overlap faults; the benchmark measures it), TLS, more connections than
the soft limit, and growth, containment and resubmission outside the simulator. The JSON fast path was only read.

## Method

A black-box checker records every request, response, effect and report, and verifies them against the exported history. The machines are
virtual, their traffic goes through user-space tunnels on their own cores, and their processors differ by up to a factor of 2. Each run was made once.

- **Host faults.** Two clusters (2 log groups, 6 shards each) share three log hosts and two service hosts for about 320 s. One gets only traffic.
  The other also gets small repairs, back to back around each fault. The faults: clocks off by an hour; a frozen file system; slow and full disks;
  five partitions, three of them one-way; a destroyed log host and a destroyed service host, each replaced at a new address; and power
  loss, which drops unsynced writes, of a log host, a service host and all.
- **Targeted faults.** One such cluster on one machine. The workload adds reads followed by dependent writes on other shards, hot counters with
  thresholds, and attacks that write 48 fields. When a repair shows `staging`, `fencing` or `applying`, a shard, leader or coordinator is killed or paused,
  or a shard is wiped. For `lost reads`, a leader is paused for up to 0.4 s, and then killed with some of its shards. Preferred leaders are killed so that
  leadership is transferred under load. The state is polled, so a fault can land one phase later.
- **Latency and overload.** An open-loop recorder, on one group and two shards, with one process per 2-core machine. It also checks that no read
  misses an acknowledged addition, and that no counter loses or repeats one.

## Results after the speed work

**The host faults and the latency figures are from `c03d9f1`, not from this check's last commit `1af197d`**, for which no separate machines were free.
So no power loss or partition has been applied to the commits in between, which include the fix of finding 9.

| commit | where | run | seeds | faults | requests | result |
|---|---|---|---|---|---|---|
| `c03d9f1` | 8 machines | Host faults, traffic | 7101 | 16 | 132,529 | Pass |
| `c03d9f1` | the same | Host faults, 258 repairs | 7101 | 16 | 66,552 | Pass |
| `c03d9f1` | 4 machines | Targeted, with 45 transfers | 7114-7117 | 159 | 460,532 | Pass |
| `201cc34` | 1 busy machine | Targeted | 7001, 7002 | 20 | 62,047 | Pass |
| `201cc34` | the same | The checker's own faults, with rings | 7003 | 28 | 69,097 | Pass |
| 0.1.0 to `201cc34` | the same | All nodes killed in the third repair's `applying`, and started on the new build | 7004 | 4 | 13,041 | Pass |
| `1af197d` | 1 machine | Targeted, with 10 transfers | 7301, 7302 | 34 | 112,628 | Pass |
| `1af197d` | the same | The checker's own faults, without and with rings | 7303, 7304 | 56 | 144,557 | Pass |
| `1af197d` | the same | The checker without faults | 7305, 7306 | 0 | 31,902 | Pass |
| `1af197d` | the same | `small.yaml` on 2 groups; a leader, the coordinator and 40% of the shards killed | 7307 | | | Verified |

Before the fix of finding 9, the simulator also passed 4,000 seeds from 7,100,000 and 500 with growth from 7,200,000, and `TracerPropertyTest`
passed with eight times its seeds.

In the host faults, a repair showed `blocked` within 3 s on a log node without a quorum, and 5 s after it began to wait for a shard. Traffic resumed
16-17 s after the power loss of all, of which 3 s passed before the start command. The only errors logged were stopped replicas, one per replica on the
hosts whose log disks were filled. After the service host was destroyed, the checker saw no response for 30 s, its own timeout, so the run does not show when the other shards served.

### Latency

On `c03d9f1`, at 1,000 requests/s, half of them commands. No request failed, no counter was wrong, and no read was stale.

| fault | slowest command, ms | slowest query, ms | goal |
|---|---|---|---|
| None | 111 | 37 | |
| Leader killed | 888, 598 | 751, 482 | 2 s: met |
| Leader paused | 1,098 | 1,020 | |
| Leader's disk hung for 8 s | 2,061 | 2,016 | |
| Follower killed; paused; its disk hung | 44; 34; 26 | 16; 14; 19 | 100 ms: met |
| Rejoin, and leadership transferred back | 182, 105 | 111, 19 | |

### Overload

Requests of ten calls, 20% commands, offered for 40 s at three times the closed-loop rate of 768 clients, over at most 6,000 connections. Goodput counts
responses within 1 s. The three runs used the same machines, in this order.

| version | capacity/s | goodput/s | slowest response, in the first 2 s | 429, p50 |
|---|---|---|---|---|
| `c03d9f1` | 3,914 | 1,938 (50%) | 4.1 s | 33 ms |
| 0.1.0, without its AOT cache | 2,560 | 104 (4%) | 3.1 s | 220 ms |
| `c03d9f1` | 3,672 | 2,113 (58%) | 3.4 s | 30 ms |

**The goal of 80% is missed.** Refusals ended within 2 s of the overload. The run of 0.1.0 is no baseline: most of its requests got 503, and about 10% still did at half
its capacity, which its earlier runs never showed. The next run erased its logs, so the cause is unknown. Nine other machines of the same network were destroyed as it began.

### Unconfirmed

A call above 4 KiB takes the socket, so its caller's confirmation can overtake it through the ring, and is then requested again only after up to 250 ms.
Of 2,400 such commands, one took 215 ms; without rings the slowest took 54 ms. That is too few to show the cause.

## Results after the field cache and the parallel reports

**No run violated durability, exactness, exactly-once compensation, atomic visibility or the effect report.** All ran once, on 8 cores of one machine
with a load average of 14-111. So **power loss and partitions were not tested**, nor were latency goals, throughput during a repair, TLS, growth,
containment and resubmission.

A second workload, `targeted`, changes types and deletes fields on keys of 1 to 200 fields. Some runs add a full cache, hot counters, chains of 1,500 requests
across groups, closures of 10,000 requests, or rings. Leaders, the coordinator and shards are killed, paused, wiped or rolled back during traffic, repairs and
reports. The checker verifies its records, and a separate model compares the lists, pages and summaries with the history and with what each query was served.

| commit | run | seeds | faults | requests | result |
|---|---|---|---|---|---|
| `15d8ac9` | The checker | 8100-8102 | 56 | 136,387 | Pass |
| `15d8ac9` | Targeted, with two upgrades | 8110-8112, 8114, 8115, 8119 | 29 | 177,873 | Pass |
| `74940bf` | Targeted | 8120, 8121 | 16 | 250,545 | Pass |
| `7ebb4c7` to `b9ecdb5` | Rolling restart, with a repair on mixed nodes | 8122, 8123 | 0 | 170,528 | Pass; see below |
| `719efab` | The checker, with faults and rings, and with neither | 8157, 8158 | 28 | 93,283 | Pass |
| `719efab` | Targeted | 8150, 8151, 8153, 8159 | 25 | 235,815 | Pass |
| `7ebb4c7` to `719efab` | A finished repair and a plan; all nodes killed, or stopped | 8152, 8161 | 2 | 26,561 | Pass |
| `719efab` | Concurrent reports of up to 180,000 fields, with heaps from 160 MiB to 2 GiB | 8156 | | | Exact, or 507; 503 for a plan after a restart |
| `c4def09` | The checker, with and without faults | 8200, 8201 | 28 | 88,346 | Pass |
| `c4def09` | Targeted, with and without rings | 8202, 8204 | 16 | 78,390 | Pass; see the last finding |

The `exposed` list lacked queries only when it was flagged as incomplete. A query with two corrupted reads, in one batch, two batches or two groups, appeared once.

| finding | outcome |
|---|---|
| If a leader was paused while it sent its part of a report, the summary stayed unready, without an error, until the leader resumed after 134 s. `7ebb4c7` did the same. | Fixed in `10a61f9`. A stream was cut off after 7.0 s, and the summary was ready after 11 s and 31 s in two runs, at a load average of 18-36. |
| `untaint node` replaced `-Xms` and `-XX:MaxGCPauseMillis` of `JAVA_TOOL_OPTIONS` with its defaults. | Fixed in `719efab`, and reproduced before and after. |
| While log nodes of `7ebb4c7` and of a later build run together, a repair's lists, pages and summary can get 404. Every complete 200 was exact. | It ends when all log nodes are upgraded. |
| On seed 8202, one of 1,958 exposed rows was a query whose response had the new epoch. The model accepts that. | Not fixed. A query that restarts at an activation keeps its id, and its first attempt's reads still count. Excluding it needs a record of the restart, which all groups would have to consult. |

On seed 8122 the model first reported 10 missing exposed queries, and was wrong. Two repairs cancelled out on one field, and the model compared each `get_all` as
a whole. The earlier repair lists those queries. Compared by field, the same records pass.

## Results for 0.1.0

Host faults passed on `0fa9909` (seed 11) and `f66a1bc` (seed 12), with 384,000 requests and 619 repairs. At 1,000 requests/s the slowest command took
745-1,077 ms when the leader was killed, 36-69 ms when a follower was, and 2.2-2.4 s when the leader's disk hung. Goodput under overload was 83%, 80%,
58% and 63% on three consecutive commits, which were not run alternately; the cause of the drop was not found. Traffic resumed 18-23 s after the power
loss of all hosts.

Three earlier runs gave no verdict. In one, a power loss left the checker's download on a dead socket. In two, which shared their hosts, a log host was lost unplanned
3 s before another was destroyed, and the group then waited and served nothing.

## Findings

1-8 are from the check of 0.1.0.

| # | finding | outcome |
|---|---|---|
| 1 | A leader whose disk hangs kept its heartbeats, so the group stopped for the whole 8 s, and 5,157 requests failed. | Fixed. It stops them after 1.5 s without applying what a follower has fsynced. Comparing with the follower keeps equally slow disks from causing elections. |
| 2 | Under overload, commands took the shard and queries fell to 3% of those offered. Each handler had its own target latency, and the highest won. | Fixed. The handler that admits the largest share lowers its limit first. |
| 3 | An unexpected exception in a shard, or in a log node's message or timer, was logged, and the half-updated state kept serving. Found by reading. | Fixed. The state is discarded as after a crash. |
| 4 | A child request whose first step always times out was redelivered for ever, without a trace. | Each attempt is logged. A limit was rejected: a long outage looks the same, and would lose the child. |
| 5 | `plan_seconds` could be negative. | Fixed. |
| 6 | A client without a bound on its connections collapsed under overload, probably past the shard's limit of 16,384. | The stated behaviour at that limit: 429, then the connection closes. Gateways must bound their pools. |
| 7 | With the default heap, resident memory grew to 2 GB, of which 103 MB were live. The serial collector never collects the old generation below `-Xmx`. | Fixed. A node requests a collection at 512 MiB or three times its live data. Shards level off at about 900 MiB. |
| 8 | With a repair every 0.1 s, queries that slept for 150 ms stalled, since a query restarts at each new epoch. | Documented. |
| 9 | While one log group was stopped, its requests reserved a hot key of a healthy group for 2 s each, in turn. Commands that used only the healthy group waited 8-10 s, and 5 of 7 got 503. 0.1.0 answered them in 0.02-0.4 s. Found by reading; no recorded run flags it, because a 503 is a valid answer. | Fixed in `6f914bb`: the same reproduction gives 0.02-0.04 s. One delay of 2 s [remains possible](overlapped-reads.md). |
| 10 | A shard could not start if the temporary directory was not writable, although RocksDB's library was on the library path. 0.1.0 could. | Fixed in `1af197d`, and reproduced before and after. |
| 11 | All jars of all builds had one modification time, so `rsync -a` would skip a changed jar of equal size. Found by reading. | Fixed in `f9bd499`. |

## Wrong guesses

- The first overload run of 0.1.0 seemed to pass with 91%. Its capacity had been measured before the JIT compiler had finished, and was half the real one.
  A refusal costs about 28 µs and an answer 160 µs, so refusals take nearly half the shard. The goal needs cheaper refusals, or a gateway that sheds load.
- A paused shard without work was meant to hold a repair in `fencing` for `RepairFaultsTest`. Staging waits for every shard, so it held the wrong state.
- Evicting a timeline's blocks seemed to drop the surviving operations that a compensation needs. The evicted copy keeps them.
- Ending a step inside the event that ran it seemed to recurse once per waiter of a key. The end is queued.
- The first test for finding 10 used an absent directory, and passed because the process had created it. It needs a path below a regular file.

## The check of the seven rules

The fixes after `bc612d4` claim seven rules beside the five promises. A model that wrote none of them checked both, while other work kept landing.

| promise or rule | checked in the record |
|---|---|
| Durable; A, stored data is never lost or replaced | Acknowledged commands, writes that a query showed, and executed effects are in the history. A query has every earlier acknowledged write. |
| Exact; D, a committed repair finishes | The closure equals the one that the clients' responses imply, and the one that the recorded versions imply. Undone commands leave nothing. |
| Exactly once | Each marker is 1, and each key's sum matches its markers. One activation per shard. A repair that is unchanged for 10 s shows `blocked`. |
| No mix | All keys of a response are in its epoch. A request after `done` has the new one. A late unrepaired value is flagged. |
| Effects | Each member's effect is listed once, with a status that agrees with the sink. |
| B, accepted work is done once | A refused command writes nothing. A child finishes or is listed. A surviving step's effect is executed. |
| C, a held effect needs a person or proof | While a containment is in force, its principal writes nothing, and no tainted effect is executed. |
| E, resubmission makes no value wrong | Each member is listed once, a completed one is whole, a cancelled order stays cancelled, and no effect runs under two ids. |
| F, a responder is told the truth | Counts equal their lists, a complete list never changes, and `exposed` equals what the queries were served. |
| G, no client stops a node | A revoked token is never accepted. The rest is in the scenarios. |

### Method of the fourth check

A new black-box recorder runs incidents back to back under closed-loop traffic: forge, contain, plan, repair, resubmit and lift. Each step adds 1 to a marker field of its own, and
an amount to its key's sum, so a key shows which steps it reflects, and how often. The verifier found each of seven planted errors.
The cluster has 2 log groups on three machines, and 6 shards on two. The machines are virtual, and their speeds differ by up to a factor of 2.

| commit | faults | requests | repairs, containments, resubmissions | result |
|---|---|---|---|---|
| `a69abad` | 15 at fixed times: power loss of one host and of all, partitions, pauses, slow, old and empty disks, all log volumes unmounted | 99,840 | 28, 24, 12 | Pass |
| `be77fa4` | On one machine: 26 process and disk faults, 3 splits, 3 moves and a new group | 64,579 | 16, 13, 6 | Pass |
| `ff3051a` | 11 host faults, of which 7 followed a poll that showed `staging`, `fencing` or a running resubmission | 62,725 | 17, 14, 10 | Pass |
| `f271f3a` | Power loss of a service host, and of all hosts | 19,092 | 8, 5, 5 | Pass |

A pass tolerates children that a crash left half done and that are listed: 11, 0, 32 and 12. Their resumption landed after `f271f3a`.
The earlier checker passed 5 runs without faults and 5 with 28 faults each, with the same tolerance. All 26 scripts of the known cases, other than that of finding 2, passed on `ff3051a`.

Not checked: TLS, the console, retention, idempotency keys, spare log nodes, clock jumps, overload, and any commit after `f271f3a`.

### Findings of the fourth check

Finding 2 is from a known case's script. The others are from 35 new scenarios, each a relative of a known case. No recorded run found any of them, since the recorder's values are small and its programs regular.

| # | rule | finding | on `f271f3a` |
|---|---|---|---|
| 1 | E | A resubmitted request sent a second child to one key. That child's effect, which the original never emitted, was executed and not listed. | Fixed |
| 2 | Throughput | On 7 saturated cores, untainted traffic kept 53%, 71% and 50% on `a69abad`. With the new pacing of `ff3051a` it kept 105%, 66% and 86%. | Not run |
| 3 | A | A group and its shard started on old disks before the metadata group, and served 100 for an acknowledged 500. | Fixed |
| 4 | A | After five writes of 1 MB and a kill, no replica could open its Raft log. Ratis failed in the preallocated zeros after a full-size entry. `bc612d4` passed. | Fixed |
| 5 | G, F | 32 unread history exports per node, with a viewer's token, ended a log node with a heap of 1 GiB. In another run, with 300, `contain` found no command of a principal that had 30. | Fixed |
| 6 | B | A pause of one shard for 7 s, during an unrelated repair, left 8 to 11 of 2,000 children with a debit and no credit. They were listed. | Fails |
| 7 | C | Under a containment, a request that emits, sleeps and then reads a forged value has its effect executed. | Fails |

A figure of 105% shows that the baseline of finding 2, the 10 s before the repair, is itself uncertain.

Two mistakes were the recorder's. It expected `swept_fields` in every status, and lost a run on `be77fa4` to one without it. It also took the header `Untaint-Incomplete: false` for true, so
the first three runs did not check that lists are complete. Verified again with every list taken as complete, the third lacked only 64 exposed queries, all sent just before a power loss of their shards.

### Changed tests

Up to `ff3051a`, each changed test is as strict as before, or follows a changed rule, except these.

| test | change | verdict |
|---|---|---|
| `ExactlyOnceInvariant` | Accepts any repair that is cancelled because others use the tracers' memory. | Weaker. It does not require that the run injected the contention, so a leaked reservation would pass. |
| `CommitCountTest` | Counts with resubmission off. A new test expects one more commit with it on. | Justified, but every resubmittable command whose last step has no op pays that commit. |
| `SweepTest` | 400 ms instead of 100 for 100,000 fields. | Justified by the slices. |
| `ResubmissionTest` | The rate test uses 600 keys instead of one. | Justified by the order on a key. It no longer covers the rate on one key. |
| `ChildRequestsTest` | Throttling is expected only once the receiver has completed a child. | Justified by the outbox on disk. |
| `StreamLifecycleTest` | Without a leader, a query is served at 0.7 s, and waits at 2 s. It used to be served then. | Follows the shorter lease, and is a loss of availability. |
| `RetryableOutcomeTest` | A command for an unreachable shard fails after 5 s, not at once. | Follows the failover. |
| `ThroughputControllerTest` | Averages over 20 s instead of 10. | Slightly weaker. It is a model, and did not reveal finding 2. |

No test covers expiry under overlapping repairs, which was not fixed yet, and none evaluates an alert rule.

**Tamberlo's change** to commutative writes is legitimate: the specification names none of those fields, and the writes per request are the same. It does not make tracing easier.
`TracerBenchmark -Dprofile=full DIRECTORY 4 1000000 0 2 2 2 2` ran on `be77fa4` with the old and the new handlers alternately, in three JVMs each, on 8 idle cores.

| handlers | members | fields | warm trace, CPU seconds: median (range) of 9 |
|---|---|---|---|
| old | about 205,000 | 228,100 | 6.1 (5.6-7.7) |
| new | about 205,000 | 228,700 | 6.2 (5.6-7.0) |

It does make resubmission easier. [The first design](resubmission.md#later-writes) dropped a write of 1,005 of 1,121 settlements, and such a settlement is now skipped.
So the demo's share of resubmitted requests holds only for an application without a shared "last" field.

### Documented limits that the model does not name

Each describes a wrong result, a loss or a leak under default settings, in the documents of `a69abad`.

| page | limit |
|---|---|
| guarantees, child requests | An interrupted child is never finished (finding 6). |
| guarantees | An effect runs before its request reads a forged value (finding 7). A contained principal's running requests finish. A containment knows no taint from expired history. |
| guarantees, performance | The 70% do not hold without spare cores, or, on `ff3051a`, in a short repair. A forgotten containment can fill the disks. |
| data loss | A group serves older values until a witness is back (finding 3). An empty shard on an empty log served `{}` while the only witness was down. |
| data loss | A killed witness forgets 1 to 3 s. The disks of an earlier release are trusted once. After an accepted loss, forged values can return and cancelled effects run. |
| runbook, writing a service | A resubmitted request that meets a crash or a late conflict keeps some of its steps. It is listed. |
| writing a service | An older version drops a JSON member when it rewrites a value. A misspelt member of an input that is not primitive is ignored. A repair can leave a key beyond its limits. |
| admin API | `exposed` may list a query that got no response. A command without its root record escapes a selector with `service` or `handler`. The audit log drops all but 100,000 entries. |
| internals | A selector that matches one descendant of an original marks all descendants of its resubmission. A plan beyond the memory budget resubmits nothing. |
| operations, storage | A move or split never returns all disk space. Set-aside data, and some quarantined data, is never deleted. |

## The check of failover and resumption

Made by another model that had written none of the code. It checked all that the fourth check did, **without the tolerance for interrupted children**, and these promises.

| promise | source | checked in the record |
|---|---|---|
| A key has one owner, and no read is stale | [Placement](../docs/placement.md) | Each acknowledged increment of a counter returns a new value, above all that were returned before it was sent. No query returns less. Each position has one step. |
| Each step of a child, or of a repeated command, runs exactly once | [Resumption](../docs/resumption.md) | The history and the final state have each step once. No request is left pending or interrupted. |
| A repetition gets the first response | the same | The same id and results; 400 for another body; 409 once it is undone. The numbers that callees drew have no gap or duplicate. |
| A new run repeats no effect | the same | An effect has a second id only if the first was compensated. |
| Keys are served again in 2 s, or in 4 s if their log leader failed too | the goal | The longest time without an acknowledged increment, per shard. |
| Only requests in flight fail, and none that is repeated with its key | [Placement](../docs/placement.md) | Each failure, with its process and the time at which it was sent. |
| A rolling restart fails nothing, and delays nothing by over 500 ms | the same, and the goal | The same, with latencies. |
| A spare replaces a lost log node, which never serves again | [Spares](../docs/spares.md) | All checks, after a replacement and a further power loss. |

### Method of the fifth check

Half of the recorder's commands now have an idempotency key. They are repeated until they end, a tenth of the attempts twice at once, and some again much later.
A second, open-loop client increments and reads one counter per shard every 50 ms, through each process in turn. It reaches both sides of every partition, and keeps calling paused processes.
The verifier found each of 12 planted errors. Nine new scenarios take keys through expiry, splits, empty disks and resubmission, add a service under a containment, and bring back a replaced log node with an old peer.

A cluster has 2 log groups on three machines, 9 shards on three, and 2 spares on one, with a replacement timeout of 25 s. It gets about 700 requests/s, far below its capacity.
The machines are virtual, have 4 cores, and differ in speed by up to a factor of 2. The nodes use only the first JIT compiler. Each run was made once.

| commit | where | faults | requests | repairs | failovers | result |
|---|---|---|---|---|---|---|
| `a9e16645` | 1 machine | 10 process and disk faults | 47,072 | 8 | 5 | Pass |
| `4b36e157` | 1 machine | 21 of those, with splits and moves; in another run, a log host's and a service host's nodes killed for good | 143,060 | 16 | 8 | Finding 8 |
| `dff3f142` | 1 machine | 61 in two runs, one with splits and moves | 160,849 | 20 | 38 | Pass |
| `4887cdcc` | 8 machines | 4 power losses, 2 pauses, 5 partitions of which 3 were one-way, 2 slow disks, a rolling restart, and a log and a service machine destroyed | 267,201 | 1, afterwards | 35 | Pass |
| `4887cdcc` | 8 machines | The same, six of them just after a poll showed `staging`, `fencing` or a resubmission | 252,612 | 34 | 36 | Pass |
| `4887cdcc` | 8 machines | Power loss of single hosts and of all, old, empty, slow and unmounted disks, partitions, and a replaced log machine that returns | 270,141 | 14 | 20 | Pass; finding 11 |
| `4887cdcc` | 8 machines | A log and a service machine destroyed, and nothing else | 52,966 | 1, afterwards | 3 | Pass |
| `f8de89b9` | 8 machines | A rolling restart of the services, 2 pauses, a one-way partition, a slow disk, a power loss, and a log and a service machine destroyed | 124,360 | 10 | 19 | Pass |

| also on `4887cdcc` | result |
|---|---|
| The 26 scripts of the known cases, and the 44 scenarios | Pass, so findings 6 and 7 are fixed |
| Untainted throughput on 7 saturated cores (finding 2) | 86%, 79% and 102%; the repairs took 40 to 52 s |
| The earlier checker, seeds 14321-14324 and 14331-14334 | 4 of 4 pass without faults, and 3 of 4 with 28 faults each (finding 10) |
| The simulator: 8,000 seeds from 14,000,000, and 2,000 with growth from 14,100,000 | One fails (finding 9) |

`f8de89b9` adds the fixes of findings 9 and 10. On it, the scripts, the scenarios and the same 10,000 seeds passed. So did the checker, twice without faults and four times with them, seed 14331 included.
One saturated run kept 89%. Failovers took 1.4-1.7 s, and 2.4 s with a log machine.

On `d7520304`, a cluster of `bc612d4` was killed with a plan, a containment and pending children, started on the new build, and then repaired and resubmitted after a failover. It passed.

Not checked: peak load, a thousand shards, large stores, closures that spill, TLS, embedded and joined processes, drains, diverging handlers, `callOverHttp`, clock jumps, overload and the console.
Page repair has only one scenario.

### Time without service

On `4887cdcc`, on separate machines. The figures are for the slowest shard of each fault.

| fault | seconds | goal |
|---|---|---|
| A service machine loses power, is paused, or is cut off in one or both directions | 1.4-1.6 | 2: met |
| The same, with a log machine | 1.4-3.0 | 4: met |
| A service machine and a log machine are destroyed | 2.4 | 4: met |
| A log leader's machine alone | 0.6-1.3 | 2: met |
| A log leader's disk at 20 operations/s, for 10 s | Up to 2.3, repeatedly. Requests took up to 4.7 s, and none failed. | |
| A second log machine loses power before the spare has caught up | 8.6, until it was back | |
| All machines lose power, and start after 3 s | 11.4-11.8 | |

No command with an idempotency key failed, although 497 had an attempt with an unknown outcome. With only one service machine down, the requests that failed on the other machines had been sent within 0.2 s of the fault,
except three under a one-way partition. A machine that is cut off answers its own clients with 500 or 503 for as long as that lasts.
Neither rolling restart failed a request, apart from refused connections. The slowest increment or query took 485 ms without repairs, and **559 ms** with them, when 4 of 26,035 missed the goal.

### Findings of the fifth check

| # | rule | finding | outcome |
|---|---|---|---|
| 8 | B, F | The list of children lacked every shard that was away from its home process, except on that shard's log leader, and dismissals got 503. Only a leader knew the owners. | Fixed in `7fd9eb7b`, and reproduced before and after |
| 9 | Effects | An owner was paused past its lease while it waited for the record of an attempt. It then got the old acknowledgement and executed the effect, which the new owner had executed and compensated. Seed 14004183. | Fixed in `20835c28`, and the seed passes. A pause just after the lease check can still do this, so a receiver must keep the id of a compensated effect. A compensator has no such check. |
| 10 | History | A command had two request ids, of which the first had only a read. After a handover, its process forwarded it again although it had recorded a step. No value was wrong. The cause was found by reading. | `20835c28` answers 503 instead. It did not recur, but it depends on timing, and no test reproduces it. |
| 11 | F | While all log volumes were unmounted and the groups had stopped, the admin API answered 404 for an existing repair, instead of 503. | Open |

One build of the AOT cache failed, because a port that its training run had chosen was taken meanwhile. The command said so, and the nodes started.

Two mistakes were the check's. The verifier counted a counter's increments by shard, and missed them all after a split. And in the runs with 20 faults, the destroyed service machine no longer owned a shard,
after it had failed three times. The run with no other fault made up for that.

### Tests changed since the fourth check

From `ff3051a` to `d7520304`, each changed test is as strict as before, except these. `ExactlyOnceInvariant` now requires a cause for each refusal, which removes the weakness noted above.

| test | change | verdict |
|---|---|---|
| `DurabilityInvariant`, `ChildCallsTest` | No longer compare the interrupted children with their list. | Stricter: `ResumptionInvariant` accepts no interruption. |
| `CommitCountTest` | A command with a key waits for up to 27 commits. One shape went from 14 to 25. | Follows `4b36e157`, and costs latency. |
| `MemoryBudgetTest` | A closure beyond the budget must finish, where it had to be refused. | Follows the spill. |
| `ContainmentHoldTest` | The effect that is tainted late now belongs to a second request. | Justified: the first request's own effect is now held, and has new tests. |
| `ReportGapsTest` | Prevents a failover. | Justified, since it needs a shard that is down. |
| `WaitingChildrenTest` | A silent callee may get each call once, instead of none. | Follows the removal of the links. |
| `ClusterFileTest`, `StepFormatTest`, `CallsTest` | Accept an added service, other bytes of an unreleased format, and one more record. | Follow the features. |

## The check of replay

Made by a model that had written none of the code, on one busy machine, with real processes and public interfaces only. **It found one violation**, now confirmed fixed.

Ten clients send random scripts with calls, children, emits, sleeps and idempotency keys to 4 shards in 2 log groups, through 7 to 11 repairs: replays, removals, resubmits and reverts, with a pin,
and in most runs a containment. A fault kills or pauses a shard, a log leader or the coordinator, or wipes a disk. One is aimed at a polled state of each repair, so it can land a phase later.
`script` has no data flow, so the `flow` runs use a variant whose reads reach writes, inputs, keys and payloads, with a reconciler.
A serial model, which shares no code with the oracle, computes each epoch's corrected history from `/v1/history`. It takes the stopped and the tainted requests from the reports, and checks them.

| promise | compared with the model |
|---|---|
| Durable, exact | Each acknowledged response, live step and listed change, and the final fields |
| No mix | Each response and unflagged query fits its epoch. A request after `done` has the new one. |
| Stops, removals and pins | No kept request that cannot rerun sees a difference, or adds a pinned write. Each stop's reason is true. Each tainted request has read a member's write. |
| Report | Changed outputs, moved requests, new children, lost and new emits |
| Effects and children | Each runs at most once, and never when cancelled or before its release. Executed and reconciled amounts add up to the corrected one. |
| Confirmations | The client sends only those that the product asks for. Each that the model needs was asked for. |
| Idempotency keys | A repetition runs no step, and gets the corrected output, or 409 only while it is removed. |
| Containment | The principal is refused, and no emit that depends on its flag is executed. |

| commit | run | requests | repairs | faults | result |
|---|---|---|---|---|---|
| `e0aa2c51` | 6 with `script`, 1 `flow` | 40,556 | 59 | 58 | Pass |
| `ce45660c` | 1 with `script`, with old disks and a kill of all nodes. 3 `flow`, one with concurrent repairs. | 26,331 | 35 | 55 | Pass |
| `ce45660c` | `flow` with 60 clients | 73,991 | 3 | | No verdict, see below |
| `91e6d0ed` | 1 `flow` | 7,714 | 7 | 11 | Pass |
| `9af0cf38` | 1 with `script`, 1 `flow` | 21,153 | 16 | 24 | Pass |
| `e0aa2c51` | The checker of removals, without and with faults | 60,622 | | 28 | Pass |
| `9af0cf38` | The same | 64,051 | | 28 | Pass |

Fixed scenarios pass on `ce45660c`, without faults: a containment holds released effects and children that only the corrected history taints, an aborted command with a key runs once, also after a revert,
a second selector keeps a request removed, and a repaired field cannot be pinned. Nine violations were planted in one record, and the verifier found each.

- **Finding.** A held emit was signed off, and a later replay reran its request. The emit was then held under a new id, and `--release-held` executed it. It happened in 2 of 2 runs, and not without the rerun. `91e6d0ed` passes both.
- **Open.** With 60 clients on shared cores, a revert was still `tracing` after 240 s and 12,036 reruns. A plan throttles nothing, so live traffic may have outrun it. This was not repeated, and the record's verification did not finish in time.
- **The model's mistakes**, each corrected after a false alarm: a call without operations may have no record. A step without operations has no timestamp for the order, although the export shows one.
  A removal starts no replacement for an aborted child. A replacement's children are new too. The model compares no inputs for stops, so it found no difference for two `still_running` children.
- **Not checked:** partitions, power loss, growth, retention, deployments, handlers without `RESUBMITTABLE`, `now()`, `random()`, service-defined operations, throughput, and equal payloads of different requests.

## The check of backups, causes and the sweep after `done`

Made by a model that had written none of the code, with real processes and public interfaces only. All clusters shared four oversubscribed cores, so the loads are small and no time or throughput is judged.
**No run found a wrong answer or a loss.**

| workload | what it does | promises checked |
|---|---|---|
| restores | Takes four backups under load: during a removal, at a split, during a replay, and in a containment. A fault follows each apply. A joined process owns a shard, and a service is added. | A write that was acknowledged before `create` is restored, and one sent after it is not. The cut is one instant, and a repair is whole or absent. The containment stays. Effects wait for the release, and keep their ids. An earlier attack can be repaired, and a replay reverted. The running original does not change. |
| causes | A consumer turns effects into commands, two hops deep and up to 25 s late, through removals, replays, a containment and a revert. A fault follows each apply. | A consequence runs once, and is whole or absent. A revoked one is gone at `done` or gets 409, and all others stay. A revert restores it. A containment holds its effects. |
| sweep | Pairs of repairs of about 14,500 fields each. At the first one's `done`, mostly in mid-sweep, it submits the second and kills, wipes or pauses nodes, up to all of them. The last pair takes a backup instead, and restores it. | No query after `done` has a tainted add or lacks an acknowledged one. The final fields are exact. Each pending effect is cancelled and listed. |
| partitions | The recorder of the earlier checks, with a network namespace per node: partitions, one-way links, packet loss, kills, pauses, and processes that are stopped for 90% of the time. It has removals only. | Durability, exactness, epochs, effects, idempotency keys |
| upgrade | Opens the data of `ea9fb750`, with a removal, a replay, held effects, an open plan and a containment. | Values and lists are equal. The plan, a release, a new repair and two reverts give the expected values. |

| commit | run | requests with status 200 | repairs | faults | result |
|---|---|---|---|---|---|
| `dcf0f78a` | restores, with 4 restored | 1,173 | 2, and 3 after restores | 2 | Pass |
| `dcf0f78a` | causes, with 3,041 consequences | 4,897 | 6 | 7 | 4 alarms, all the model's mistake |
| `dcf0f78a` | sweep | 10,903 | 14, and 1 after the restore | 6 | Pass |
| `dcf0f78a` | upgrade, after a graceful stop | 96 | 6 | 0 | Pass |
| `2df85c80` | restores with a retention of 40 s, with 2 restored | 3,003 | 2, and 1 after a restore | 2 | Pass |
| `2df85c80` | `flow` of the check of replay | 5,464 | 8 | 13 | Pass |
| `2df85c80` | partitions, twice | 38,427 | 6, of which 2 are empty | 35 | Pass |
| `2df85c80` | The checker of removals, without and with faults | 46,639 | | 28 | Pass |
| `2df85c80` | The 17 acceptance scripts | | | | Pass |
| `13e4a0b7` | causes, with 2,874 consequences | 4,596 | 5 | 6 | Pass |
| `13e4a0b7` | sweep | 8,893 | 8, and 1 after the restore | 3 | Pass |
| `56a19c48` | causes, with 2,731 consequences | 4,282 | 3 | 3 | Pass |
| `56a19c48` | sweep, without a backup | 5,786 | 4 | 2 | Pass |
| `56a19c48` | partitions | 9,018 | 1, empty | 9 | Pass |
| `56a19c48` | `flow`, beside those three | | 0 | 1 | No verdict: ended before its first repair was done |
| `56a19c48` | `flow` alone, with another seed | 1,182 | 3 | 4 | Pass |

- **Leaders move when all nodes lack CPU time.** In the first run with partitions, ten nodes shared less than a core. Leaders yielded 33 times, also to replicas that were late themselves.
  A removal of 285 requests took 114 s, and its trace restarted at changes of the coordinator. The second run gave each node its own scheduler group, and had 9 such moves.
  The third shared the cores with three other clusters: it had 22 moves, and an empty removal took 78 s. No run was free of faults, so there is no control.
- **The check's mistakes.** The model of causes missed that a revert changes the payloads of emitters that ran after the replay, which rightly removes their consequences. In the first run of restores,
  half the requests got 400, since they called the added service from processes that did not know it.
- **Not checked:** S3, `backup run`, `restore-nodes`, TLS, zones, spares, power loss, slow disks, replays under partitions, and causes with compensators, reconcilers, equal emits or expired tokens. The four new workloads had no planted violation.

## The check of release 0.3.0

Made by a model that had written none of the code, with real processes and public interfaces only. Each cluster has 6 log nodes in 2 groups, and 6 shards of 2 services, in three zones.
Each node has a network namespace. The machine's load average was 80 to 150 on 32 cores, so no time or throughput is judged. **No run found a wrong answer or a loss.**

Six clients each send one command at a time to keys of their own, with an idempotency key, and repeat it until the status is final. Their reads reach their writes, inputs, outputs and payloads.
Each client's history so has one possible order, and a serial model computes every epoch from what the clients sent. It needs no `/v1/history`, and takes only the stopped requests from the reports.

| promise | compared with the model |
|---|---|
| Durable, exact | Each acknowledged output in its epoch, and the final fields |
| The closure | `requests` has exactly the model's commands, and about its number of children. A command with 409 has seen a difference. |
| A replay | `replayed` has exactly the commands that see a difference. A stop needs the reason of an interruption. |
| No mix | Each value of an unflagged query is a current one of its epoch. A request after `done` has the new epoch. |
| Effects, exactly once | Executed and reconciled amounts add up to the corrected one. A cancelled effect never arrives, and an irreversible one has. |

After a run, the verifier must find a missing member, a further member and a wrong output that are planted in its record.
A fault starts while a repair traces, after its apply, or at its fence. A zone stays down until the repair is `done`.

| scenario on `801a4682` | commands | repairs | faults | result |
|---|---|---|---|---|
| Removals. A zone is killed, silently cut off, or paused. An owner and its standby lose their disks. | 2,670 | 5 | 5 | Pass |
| Replays, with the same faults | 2,802 | 5 | 5 | Pass |
| Replays under random partitions, also one-way, and then a removal that reaches back before them. Twice. | 3,779 | 8 | 32 | Pass |
| Four chains across both log groups, of about 600 links in a removal and 250 or more in a replay. A leader is killed. | 10,156 | 4 | 4 | Pass |
| 16 clients read and then set one counter. A leader is killed in each replay. The tickets must be 1 to N, in their original order. | 6,808 | 3 | 3 | Pass |
| A replay while a process lacks the handler, which is then deployed or killed, and one while a process is down. `violations` must have exactly the keys that reconcilers' children have made negative. | 4,406 | 4 | 3 | Pass |
| `accept-loss` in a split, and just after one. Two replicas lose their disks. | 1,724 | 2 | 2 | Pass |
| The same, with all three replicas of the source back at their state before the split | 1,740 | 2 | 2 | Pass |
| TLS. The root token is rotated during a replay, a spare replaces a replica, and a second replica is then killed. | 3,104 | 3 | 2 | Pass |
| A backup during a split, a replay and a killed zone. The restored cluster finishes that replay, and removes an earlier attack. | 1,568, and 1,915 with the restored history | 2, and 3 after the restore | 1 | Pass |
| Data of `4a12fc92`, killed under load with two removals and an open plan. The new build applies the plan, replays, reverts an old removal, and removes. | 3,331 | 6 | 2 | Pass |

- **A message points at the wrong processes.** While `s1-0` lacked the handler, `blocked_on` said "other or unknown code on s1-1, s1-2". Those two had it.
- **A replay barely outran live chains on starved cores.** In a first attempt, each live command lengthened a chain across both groups, and a round trip took about 10 ms. The replay needed over 12 rounds,
  and ended after about 120 s, with a zone killed on the way. That attempt was stopped without a verdict, and most live commands of the runs above lengthen no chain.
- **Not checked:** power loss, slow disks, clocks, retention, containments, pins, causes, compensators, S3, joined and embedded processes, closures that spill, and a loss of acknowledged commands before `accept-loss`.
  Clients share a key only in the counter's scenario, and chains repeat no value. The upgrade, `accept-loss` and the restored cluster have no check of the effects' amounts.

### On the final code

`20ada7d9` has the code of `d834c35f`. One chain is now outside the closure, and blind writes can end another.

| commit | run | result |
|---|---|---|
| `d834c35f` | The 11 scenarios with a new seed: 36,691 commands, 43 repairs, 45 faults | Pass |
| `20ada7d9` | The same with a third seed: 37,582 commands, 43 repairs, 45 faults | Pass |
| `20ada7d9` | The checker of removals, without and with faults: 71,297 requests, 28 faults | Pass |
| `20ada7d9` | 131 scripts of acceptance cases and earlier bugs | 130 pass. One misses a latency goal on the overloaded machine. |

That script delays a leader's fsyncs, and allows commands of another group 1 s during a repair. They took up to 6.0 s at a load average near 300, and 1.9 s near 190 on `2d5e98e0`.
The repairs finished. At a load average of 46 it passed with 58 ms, and its control with 18 ms. The control was not run under the overload.

Three scripts ran as adapted copies: two format their emptied disks, and one follows the Spring example's move. The script of overload and 25 of the old resubmission were not run.

## On the fixes after 0.3.0

A model-written check recorded six runs on commits from `8738bdd1` to `14a491fc`: 39,195 acknowledged commands, 11,842 queries, 38 faults, 76 repairs of all kinds and 6 restores.
No run lost a write, showed a wrong value, or repeated an effect after a restore. Three showed that the 409 for a late consequence has no epoch, and one that `explain` names a request as its own cause. Both [have](bugs/refused-consequence-has-no-epoch.md) been [fixed](bugs/explain-ends-without-cause.md) since.

Its model took the details of a new sleep from the product's source, so that part is not independent. It had no deployments, time ranges, expiry, accepted losses or TLS.

Separate model-written tests tried to break each group of fixes on real processes, and made 33 finds. The fixes of those finds have had no such test.

### A child that seemed unlisted

A checker once reported that a resubmit during a deployment had run a new child without listing it, and the README had that as a known issue. It was very likely the checker's error: it accepted only the status `ran`
in `new-children`, and not `failed`. A model tester got the same message for a child that was listed as `failed`, and 22 recorded runs with 20 deployments showed no unlisted child.
**That explanation is unproven,** since the tester did not have the record of the first run.

## On the last fixes of 0.4.0

A model-written check recorded 11 runs with nothing ignored: 106,092 commands, 126 repairs, 102 faults, 116 clock shifts, 20 deployments and 11 restores. **Four runs failed.** `5f41f219` has the last change of the product's code.

| commit | passed | failed |
|---|---|---|
| `a363b323` | 2 | |
| `4424cfa7` | 1 | A status was unchanged for 12.5 s during takeovers, without `blocked`. That is probably the checker's error, and two directed runs did not repeat it. |
| `c94666d6` | 1 | [A removal missed a forgery](bugs/stale-clock-offset-wins-median.md), after two clock faults. |
| `016c83eb` | 1 | The checker's error: a repair had rewritten a key with an equal value. The corrected check passes. |
| `5f41f219` | 2 | `explain` ended at an unchanged consequence, and not at a marked request. It was seen once, and its cause is unknown. |

The check stops its faults and lowers its load once a repair is 20 s old. No run had an open `uncertain_consequence` row.

### New seeds

The build's own seeds pass, but each batch of new ones has failed somewhere. The batches mix the options of `bin/simulate`.

| commit | seeds | failed | result |
|---|---|---|---|
| `52871b0e` | 20,000 | 6 | Five bugs of the product and one of a check, all fixed. |
| `ec03a113` | 20,000 | 6 | Four bugs of the product and two of the oracle, all fixed. |
| `a363b323` | 15,000 | 3 | One is fixed. [A repair that never ends](bugs/rerun-of-expired-step-never-settles.md) and [a gap in the oracle](bugs/consequence-stopped-by-discarded-pass.md) are open. |
| `5f41f219` | 20,000 | 4 | All open: [an early grant](bugs/stream-granted-during-extended-lease.md), [an exception](bugs/unpacked-call-lacks-its-steps.md), and twice [a row in a growing cluster](bugs/split-reopens-missing-consequence.md). |
