# Versions of worklist rows

This entry is model-written.

## Problem

A sign-off was matched to later repetitions of its effects by step times, counts, lists of repeated ids and aliases. Each was a patch for a case in `bugs/`, and seven cases remained:
a sign-off could close a row that had changed after its signer listed it. After a removal and a resubmit, the first worklist also showed valid charges as open.

The invariant: each effect has one durable row with a version, and a sign-off closes only the versions that its signer listed.

## Options

Only the last was built.

| option | why not |
|---|---|
| Rows in the shards' stores | A worklist would need every shard, also a retired service's. The rows that earlier releases have retained are in no stream, and old status records have no key, so a split could not move them. |
| A cursor of stream positions | It grows with the shards, and does not fit a header. A split renumbers positions, and an accepted loss uses them again. |
| **Rows from the log, versions from their content** | Rows beyond 16 MiB per group are still dropped when their records expire. The worklist is then flagged. |

## Design

- A row's **events** are the later records about its effect. Its version is their hash, without offsets or times. So copies, moves and retained records give the same version.
- The **cursor** is the digest that the API already had, now over all rows and versions of a category. A stale one is refused. Without one, only unchanged rows close.
- A sign-off stores ids with versions. Above 1,024 rows it stores a digest of the ids, and the exceptions. If the ids change, as after a loss, it covers none of the unnamed rows.
- A version's low bits say whether the row needed a person. A row that needs nobody reopens if its last sign-off was made when it did. That replaces the lookups in other worklists' sign-offs.
- The coordinator asks each group for its last repair record at each call. The reports that shards and groups pushed could lag without a flag.
- Aliases are no longer resolved. Every row with an alias's content is open and `ambiguous`. So is a changed row whose sign-off, from an earlier release, has no version.

## What went wrong

The first version ignored a sign-off whose digest of ids no longer matched. `SignOffInvariantTest` failed at seed 24: a signed row was then paired, and did not reopen. Such a sign-off
now counts as possibly made. The test runs 120 seeds against a model with whole histories, and finds each of three planted bugs. It covers the versions and sign-offs, not the groups' records.

## One count of effects

A repair's status had a count `effects`, which the tracer or the engine took from the emits in the removed steps. The list also has listed and deferred emits, and expired
requests' effects, which only the shards find. So the two differed.

| option | verdict |
|---|---|
| The shards count their rows, and the coordinator stores the sum at `done` | A shard that was down adds rows after `done`, and the group adds withheld effects. It would be a second count again. Not built. |
| The status reads the list | The poll that reports `done` would wait for a scan of all the repair's records, and a list of repairs for one scan each. Not built. |
| **Remove the member** | Chosen. The summary counts the very blocks that the list is written from (`ChangeSummary`). Neither the command line nor the console used the member, and the docs had it only in an example. |

## Classes that stay

None of these exists only for old data.

| class | why it is needed |
|---|---|
| `RetainedWorklists` | Rows come from the log, so it is the only copy of an open row once its records expire. It is also a part of the groups' stored snapshots and commands. |
| `ChildFilter` | It has the criteria of a selector that was resolved to ids, which `Selector.matches` applies to expired requests' work. Stored selectors contain it. |
| `ExpiredEffects` | It scans a shard's pending effects of expired requests, which no closure has. It has no rule of its own. |

## What is left

- Held children are read from their shards, so a released one leaves the worklist, and only the audit log has it.
- A sign-off of an earlier release has only a count for a large category. A loss that removes as many rows as it adds still goes unnoticed there.
