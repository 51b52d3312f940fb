# Reports of a replay, and the end of the old resubmission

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
redelivered children. A responder who took `undone` as the work to redo by hand would have done it twice. `RemovalFilter` omits them. 300 seeds then passed.

## A field worth pinning

| option | why not |
|---|---|
| The field that changes the most responses | That is the forged rate, or a balance. A pin would keep the attack. It also exists only for a replay. |
| **A top field whose last 64 writes each added 1** | Chosen. It works in both modes. It also names counters that nobody has copied, and misses one inside a JSON record. |

## Exposed queries

A revision has the ranges of positions in which a field was wrong, and only its last clean value. So an `at_least` before the last write counts like a `get`. An exact
list would need a clean value for each write of a hot counter in the log. The list is a lead for a person, so it errs toward more rows.

## What remains of the old resubmission

- Its metadata commands are still applied. The policy's version and the containments' ids follow from them, so ignoring them would leave the metadata behind the log groups.
  A resubmission that runs at the upgrade is ended at once, as `interrupted`.
- A stored child of a resubmitted request can be due years later. Its writes now apply when it runs, like those of any delayed child. Its emits are still compared with its
  original's (`RerunEmits`), since it would otherwise pay twice.
- A repair that the old release committed is never resubmitted or reverted. Its requests may already have run under new ids, and their records cannot be replayed.
