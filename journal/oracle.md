# The oracle

**Problem.** The tracer's property tests, the simulator and the benchmark need a judge of repairs that shares no code
with the tracer. It has to be quick on 100 steps and fit 100 million steps into one machine.

## Check the claim instead of recomputing it

Rule 4 leaves freedom when tainted writes cancel out, so there is no single closure to compare with. The oracle takes
the reported closure as a claim. Rules 1 and 2 are checked as each step is read, and rule 3 by folding each field once,
with one value per epoch.

For rule 4 the options were:

| option | result |
|---|---|
| The whole upper bound, with a worklist per access | Not built. It needs an object or a saved interval per operation, and it also follows requests that are in no closure. |
| One pass in which all members' writes are optional | Rejected: two innocent requests that read each other's writes would justify each other. `membersCannotJustifyEachOtherInCycle` is that case. It is kept as a filter that drops fields such as hot counters. |
| **The upper bound restricted to the reported closure, in rounds** | Chosen. It is stricter than the whole bound and still accepts every closure that obeys rule 4. A round refolds the fields that new members wrote, in parallel. |

The cost is rounds times the length of the refolded fields. A chain that alternates thousands of times through one long
field would be slow; no workload has done that yet.

The taint depth is the longest chain of reasons that this search found. A member may also have a shorter one.

## Memory

The closures are given before the history, so that principals and trace ids are matched while reading and never stored.
A step then takes 28 bytes and an operation 17, in primitive columns per shard. Reported changes and final values are
streamed past the replayed history.

`LargeHistoryTest` with `-Doracle.requestCount=25000000` has 100 million steps, 25 million keys, 12.5 million members
and chains 1,000 deep. Generating it, verifying it and counting key-level suspects took 44 s with `-Xmx24g` on 32 cores
(one run). That excludes parsing JSON, which ran at 250,000 to 320,000 lines/s per stream (354-byte lines, on a busy
machine). So a large history needs one export per log group, read in parallel. [Verifying 370 million steps](verification-at-scale.md)
replaced these columns and that export.

## Wrong guesses

The simulator's first failures were the oracle's:

- It expected a compensated field's version to be the activation's position. It is that of the compensation's own record.
- It demanded that a reader joins whenever a surviving operation's input differs between two consecutive histories. But
  if the new input is the one on which the operation really ran, its record holds the result, and the tracer rightly uses it.
- It called a member unjustified that read a field on which an operation had run before an earlier repair, after another
  member's write that changed nothing. Log nodes cannot evaluate that operation, so they cannot know. `HullFold` then
  allowed it. This was a small excess over rule 4, which about 1 in 1,500 simulated runs met, until
  [shards evaluated operations for the tracer](bugs/honest-requests-undone-after-an-operation.md).

## What it cannot see

The history has the version that a `get` saw, not the value. The simulator checks values with a model of its own.
