# The modules

This entry is model-written.

## The problem

`core` had 80,600 of the 164,600 lines of source. A client depended on all of it for two types, and every node had the benchmarks and the oracle on its class path.
Most of its packages formed one cycle, so no import told a reader which way a dependency went.

## Method

A class-level graph from `jdeps`, and a table from old to new names, showed every edge against the planned layers before any file moved. The large cycle turned out to hang on few classes.
`cluster` mixed ids, topology, spill files and the process's environment, and `repair` mixed selectors with feeds. Splitting those two, and moving about fifteen single classes, left three edges that needed code:

| edge | cut by |
|---|---|
| `GroupHistory` and `GroupClosure` to `LogGroup` | The interface `GroupView`, which `LogGroup` implements. |
| `Selector` and `RequestOrigin` to `ClusterClock` | One constant moved to `Timestamps`. |
| reports to `StreamState` and `SignOff` | They moved down, which made some members public. |

A script then moved the files and rewrote the imports, in 2 s. Eight branches were open at the time. Each was carried across by running the script on its base and on each of its commits, and rebasing the
result. Git's rename detection alone would have conflicted in the import blocks, and left new files in the old packages.

## Where it differs from the plan

- **`step` is in `model`, not in `shard`.** The replay engine and the feed's items use the semantics of a step. With `step` in `shard`, `analysis` and `protocol` would both depend on `shard`.
- **`rocksdb` stays a module.** A shard's store needs the loader too, and would otherwise pull in `storage` and `analysis`.
- **`group` is not divided** into `stream`, `repair` and `copy`. Its classes are package-private and refer to each other through `GroupTerm`. Not tried.
- **The example applications stay in `lib/`.** The AOT cache is valid only for the class path of its training run, which runs `script`. Without that jar a node works, and starts more slowly.

## Mistakes

- `jdeps` does not see annotations that name classes, so it missed a cycle between two packages of the command. ArchUnit found it.
- A pom's relative resource directory broke silently when the module moved one level down.
- Tests share fixtures across the new borders: three tests of `analysis` run a shard's executor, and two of `replication` the replacement planner. Those are test-scoped dependencies.

## Left

The cycles of classes inside `shard.call` and `replication`, and invariant checks in every state machine.

The contexts that run Tamberlo without a cluster now share `TamberloContext` and `CallCollector`. `Coordinator` and `LogGroup` still each start and stop their `LossGuard` and `CutParticipant`, in about 15 lines.
Both read the guard in many other places, so a class for those lines would need as many of delegation.
