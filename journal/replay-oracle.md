# The oracle of a replay

## Problem

A replay has no unique result: after a pass, "some or all" of the stopped requests join R. An oracle that computes its own R would reject right repairs. One that
takes R as given would accept a replay that removes every honest request, which is the failure that replays exist to avoid.

## Options

| option | why not, or result |
|---|---|
| Add all stopped requests after each pass, and compare R | The engine adds only the stops before a horizon. Both are right, and the sets differ. |
| Take R, and run one pass | It checks the values, but no removal. |
| Take R, and check that each member stops once it alone is put back | Two unreplayable requests that read each other's writes justify each other (`rejectsRequestsThatJustifyOnlyEachOther`). |
| **Start from the marked requests; after each pass add the claimed ones that stopped, earliest claimed pass first** | Chosen. The claim decides only the order. |

A pass is a priority queue of steps with their own timestamps, and a stack for the steps that inherit one. So ties run depth-first without the engine's tie paths,
and a mistake in those cannot be shared. Requests stay encoded until a pass reaches them.

One million commands with five million steps and a million effects, of which 100,128 ran again in one pass: 14.4 s of thread CPU for the repair, 0.8 GB of
heap after loading and 1.2 GB after the repair (one run, the test's `LiveSystem`, on a busy machine). Each further pass runs the whole history again.

## What the simulator needed

Its inputs and outputs were handles that named the executions behind them, so that the durability check knew each step's dependencies. A rerun could never produce
equal bytes. They are now pure values, and the dependencies are kept by call id.

The first generator rarely reached the hard rules: 300 seeds had 6 new children and 2 aborted ones. Two shapes of command were added: a branch over the same calls
and sends in other orders, and a child that emits and then sleeps for seconds. With more calls and sends in the mix, 1,500 seeds then had 710 and 721. The build
fails if its seeds miss a rule.

The serial oracle also runs on the seeds that have only removals, next to the old oracle.

## Errors that seeds found

| error | part |
|---|---|
| A member's `add(0)` was no change in its own repair, but a skipped write in the next, which then applied honest adds before an operation: 1 instead of 2. It predates replays. | tracer |
| A member's pending effect was executed after the activation, as its feed item had no key. | tracer |
| A step that had failed on a key full of forged fields counted as not reproducible, so its request was removed. | engine |
| A restored request kept a value whose writers a repair had removed in the meantime. | engine |
| A repeated idempotency key got the uncorrected output once the revision had expired. | protocol |
| A process without the effect type skipped the reconciler, and a revert then booked the opposite. | effects |
| The result of an effect expired before the new run of its aborted request took it over. | effects |

Of the first 300 seeds 48 failed once the simulator itself was right, and 2 of 600 after the engine's first five fixes.

## Where the definition has no unique answer

- **Limits.** A live step that succeeds does not observe the field count. A child fails on a full key, a replay lets it succeed, and a revert fills the key again: its
  observations now equal both its original's and its last replay's, which have different steps. So random runs with replays have the default limits.
- **Two versions at once.** "Its present code" assumes one. If the process that gets a task lacks the handler, the request stops. Runs upgrade only between repairs.
- **Late pairs.** The new run of an aborted request takes over that request's effect as `changed`, although an older effect without an emit has its very payload. The
  next repair should pair by payload, but does so only if it touches the key. Nothing is executed either way, and the reconcilers' sum is equal, so both pass.
- **Crashed or aborted.** Records cannot tell a request that crashed from one that a cutover aborted. Neither leaves R.
- **Discarded ids.** A failed step records no ids. If its reads depend on what its own `send` returned, it cannot be reproduced.

## Wrong guesses

- That every recorded step has a timestamp. A last step without operations gets a record only for its outcome, and the oracle must run the handler to know.
- That reproduction is per call, and skips callees without a record. A crash can lose a callee's only record, and the request must then stop.
- That a step's adds always apply to an absent field. Two large ones overflow.
