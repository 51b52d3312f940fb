# One selector function for the work of expired requests

**Problem.** A request past the retention can leave a delayed child or a pending effect. Three partial copies of the selector decided on them: one in the
tracer, one for children in the group's lookups, and one for effects on the shard, which got at most 1,000 trace ids and no exclusions. So a selector
missed forged work, cancelled the payout of a child that it excluded by id, and a plan listed none of it.

**Invariant.** `Selector.matches(RequestOrigin)` decides on recorded children, pending children, pending effects and the plan's list. It gives what a
selector without a start would give for the request and its ancestors, or `UNKNOWN`, which stops nothing and is listed.

| decision | rejected | why |
|---|---|---|
| An `Ancestry` has each distinct root handler once, with its earliest request id | The root id and all ancestors | A recurring job would grow it. The earliest request of a handler is the one that decides `to`. |
| Handlers are two 32-bit hashes | Names | About 10 bytes for a root, and 14 for each further handler, by the encoding. Not measured on a history. |
| It is in a step's details, only if the step sends, emits or starts a child | In `RequestInfo` | That is in every record, in stored entries without a version, and in a replay's comparisons. |
| The shard asks its group about each old effect, through the lookups of children | Sending the selector to the shard | Every directive would repeat up to 250,000 ids. Old effects of all principals wait until that scan ends. |
| An exclusion anywhere in the ancestry keeps the work | Stopping it if an earlier ancestor matches, as a member's children are | The expired ancestor is not undone, so nothing forces it, and the operator has named the handler. |
| The plan's list comes from the shards' outboxes at each call | Counts in the plan | No closure has that work, and it changes until the commit. |

`ExpiredScope` is deleted. `ExpiredEffects` remains as the scan, without a rule of its own. `ChildFilter` remains as the stored criteria of a resolved selector.

**Wrong guess.** An entry for unrecorded ancestors first had the time of the last one. The root can be earlier, so `to` cannot rule it out.

**Checked.** `ExpiredOriginTest` compares 5,000 seeded chains and selectors with a model that has the ancestors' names, through the stored encodings, and fails if the
ancestry lacks its root. `ExpiredSenderTest` and `ExpiredTraceTest` run the scenarios in the simulator, and `RetentionTest` the list on a cluster.
`RandomExpiredWorkTest` takes random chains and selectors through the resolver, a repair and faults, and compares the executed effects with a model. It is a run of its own:
the invariants of `RandomRun` assume that every child of a surviving request starts.

## What is left

- A child or an effect that a replay holds and an operator releases, and a deferred emit of a keyed command, have no ancestry. They are `undecided` if a selector needs it.
- A pending effect of `4a12fc92` is no longer cancelled by a selector with `service`, `handler` or `exclude.handlers`. It is `undecided`.
- The console shows only the warning that names the list.
