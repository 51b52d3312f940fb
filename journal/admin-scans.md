# The slowest admin calls

Both were measured on `AppendBenchmark CLUSTER_FILE GROUP 1000000 15000` in two groups: 514,859 members, 1,455,182 changed fields and
499,859 effects. All nodes shared one 32-core machine with other work, at a load average of 100 to 190, so only large differences count.

## A whole summary

**Problem.** It took 40 to 120 s for 2 million members.

A leader's profile is flat: 52% of its samples replay the closure for `changes`, 18% read the members, 16% replay it again for `exposed`, and
no method has over 8%. The gap was waiting. One thread sent a shard a batch and waited for the answer, each silent shard cost 5 s in turn, and
the three sections ran one after the other.

Now each shard has one batch in flight while the replay goes on, silent shards time out together, and `requests` runs beside `changes`.
The three went in together, and have no gains of their own.

| seconds until the summary is complete | before | after |
|---|---|---|
| all 70 shards down; "before" is an older build | 124 | 72 |
| shards running, first summary of the JVMs | 46 | 23 |
| shards running, second summary | 28 | 25 |

With running shards, the summaries were identical. What remains is CPU: 10 to 15 s for a warm leader's replay on one thread, which is
deliberate, since live traffic comes first. Sharing one replay between `changes` and `exposed` would save about a sixth, and would hold a
tracer's memory between two calls. It was not tried.

## Explaining a field

**Problem.** It read the field's writes backward until one was a member's: 4 s for 10 million.

A time budget with a cursor would bound each call, but not the wait for the answer, and every client would need to follow the cursor.
Instead the search turns around after 16,384 writes, and reads the members' writes through the request index. Its work is then bounded by
the closure. With one member that is a million writes old, four calls took 947, 368, 284 and 199 ms. The worst case, a large closure whose
last write of a hot field is old, was not measured.
