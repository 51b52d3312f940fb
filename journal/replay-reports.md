# Reports of a replay

## Problem

Every report of a removal is a fold of the history without the members. A replay's result cannot be computed that way: it is a log of upserts per key, which the engine
revises in each round. The reports needed the last revision of each call and field, for a plan and for a finished repair, at millions of rows.

## Reading the last revisions

| option | why not |
|---|---|
| Ask the engine | It is gone after the commit or a failover, so a second reader would be needed anyway. |
| Apply all upserts into a map | It holds every replayed call's steps on the heap. |
| Read backward, with one set of 64-bit hashes of key, request and path | An attacker chooses keys and field names, and a collision would hide a row. |
| **Link the records of each key by offset, and read each key backward** | Chosen: at most 80 bytes per record of one shard, and 32 per call of one key. It is exact. |

The first three were not built. One run on a shared 32-core machine, with 2 log groups, 2 GiB heaps, and 1,000,000 replayed child requests on 4 keys, timed with the
command's start:

| command | seconds |
|---|---|
| `repair preview`, which stores 1,000,000 changed responses for paging | 8.0 |
| `repair report` of the finished repair | 5.6 |
| `repair export replayed`, 356 MB | 8.8 |
| `repair explain`, and `find key`, on a key with 250,000 revised calls | 1.5, 1.0 |

The last two read all revisions of the key, since no index leads from a request to its revision. Such an index would cost every replay an entry per call.

## What the random test found

`ReplayReportsTest` compares the lists with the engines' own counts and the shards' compensations. It failed on the list `requests`, because a closure of the engine has
more than what the repair removes: restored requests, requests that another selector retains, requests that an earlier cutover had aborted, and the old ids of
redelivered children, which are now dropped deliveries. A responder who took `undone` as the work to redo by hand would have done it twice. `RemovalFilter` omits them. 300 seeds then passed.

## A field worth pinning

| option | why not |
|---|---|
| The field that changes the most responses | That is the forged rate, or a balance. A pin would keep the attack. It also exists only for a replay. |
| A top field whose last 64 writes each added 1 | It was built first, and works in both modes. But it names counters that nobody has copied, and misses one inside a JSON record. |
| **The field that the most moved requests set, and now get with another value** | Chosen. It names only a field that does harm, and only in a replay. |

## What a removal's plan says of a replay

Running the replay too would cost about ten times the removal's plan. So the plan counts its lost requests whose root handler is `RESUBMITTABLE` on every shard that responds. That is an upper bound, and is printed as one.

## Stops by time

A missing deployment shows as a period in which one handler's requests stop. Fixed buckets would give up to 720 hourly rows per handler, and daily ones would split a short incident at midnight.
Adjacent days are therefore merged, and each row has the times of its first and last request.

## Children without an original

Their ids have no time or shard, and no index leads to their revisions. The list `requests` and `explain` find them by reading all revisions of the repair, and only if they meet such an id.
That was not timed on a large replay. The timeline of the summary has them in its last bucket.

## Exposed queries

A revision has the ranges of positions in which a field was wrong, and only its last clean value. So an `at_least` before the last write counts like a `get`. An exact
list would need a clean value for each write of a hot counter in the log. The list is a lead for a person, so it errs toward more rows.
