# Clearing effects during a containment

## Problem

A second tracer followed the writes of the commands that a shard had polled all other shards for. It missed resumable commands on a shard that was down, and taint through
requests that started later. Beyond 16,384 dependents it held all effects, which a compromised service could cause. Ancestors cost one round trip each.

## Options

Only the chosen ones were built. The others were rejected by reasoning.

| question | option | verdict |
|---|---|---|
| A tracer cannot remove members | Add the unfinished commands to the containment's run, and restart it | The counts and the history pin would be missing during each restart. |
| | Trace the unfinished commands alone | Wrong: an `at_least` can depend on a member and an unfinished command together, and a member's `set` ends no dependency. |
| | A new run of the joint closure per clearance | Chosen. It is skipped if nothing is unfinished. |
| Which commands can resume | A periodic record of the open ones, or an end record from each new owner | An always-on cost, and old data lacks it. |
| | Read the journal table from the log's snapshot of the stream, and follow the records | Chosen. No stored format changes, so it costs 0 bytes per step, and old data needs no upgrade. |
| Which other commands run | From the log | An aborted call has no end record, and a callee that sleeps before its first operation has no record at all. |
| | Each leader asks its own shards | Chosen. Messages are linear in the shards. Such a command ends with its writer epoch, so the log's `Open` or `Close` is its end record. |

The listings are not atomic. A command can start after its shard's listing, and be read by one that ends before its own shard's. So each command with a step since the start of the
clearance counts as unfinished too.

## Late calls

A call that was in transit during both listings, and whose caller had timed out or crashed, could taint a cleared request. Now a call first asks whether its command is running, and is in its shard's listing meanwhile.

| option | verdict |
|---|---|
| Refuse a call that is older than a bound | Needs clocks that agree, and each clearance would wait for that bound. |
| Hold a request with a lost reply | A crash records no lost reply, and nothing ends the hold. |
| Ask the direct caller | Right for a resumable call, whose caller has a durable record. Any other caller can start after its shard's first listing and end before the second, without a record. |
| **Ask the root, or the caller of a resumable call** | Chosen. A root that runs after its shard's first listing is listed, or is newer. If it was asked earlier, the call precedes its own shard's second listing. |
| Skip the round trip for a call that carries the current clearance's id | Not built. It would save most round trips, for a further component in each call. |

Two further conditions make this exact. A clearance starts only once all shards know the containment. And a listing waits for the lease of a closed stream, whose owner could still respond to a check.

## Costs

- During a containment, each call of a command waits for one round trip, and fails if its root's shard is unreachable. The checks of one event share a message. This was not measured.
- Under traffic, each clearance traces the containment's closure again, with a second tracer's memory. Such runs use at most half of the time.
- If each request reads a write of its successor, their dependents wait until that chain ends. [No design can release them safely](bugs/released-effect-tainted-later.md).
  `HeldWorkTest` had required the release. It now requires it only for overlapping requests that do not read their successors.
- An owner that keeps its lease and does not respond delays a clearance by up to 20 s, since each of the two listings closes its stream after 10 s.

## Next steps

1. Measure the delay of effects on real processes, with a large closure. If it is too long, give the joint run the containment's members as it gets an earlier closure's,
   so that it folds only the fields of the unfinished commands.
2. Open data of `4a12fc92` with a containment and unfinished commands in a test, and test `ResumableRequestReader` with expiry and several snapshot pages.
3. `StepDetails.mayHaveOrphans` has no reader any more.
