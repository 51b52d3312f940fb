# Defects of the first replay engine

The simulator's random runs and a model-written black-box check found these. Each has a test.

## A call that evaluated itself for ever

About 1 in 2,000 seeds blocked a log leader's worker. An evaluation walks the original before the rerun, and places each step that it cannot refute. A step whose
operation had no result yet passed as undecided, a later step differed, and the rerun displaced it again. The change from undecided to decided scheduled the same call.
The operation never reached an executor, because its node no longer waited at the end of the round.

The original's step is now checked with the result that the rerun has. A call also ignores the suspects that its own evaluation raises. Caching reruns' results was rejected,
since it would count every operation's values twice against the memory budget. A first test passed without the fix: the rerun must get its input from a carried write, or else a fold has already requested the operation.

## Ties of long chains

Children with one due timestamp run in the order of their sends, which depends on all their ancestors. A tie path was cut at 96 elements, and the sender's id then decided.

| option | result |
|---|---|
| Keep whole paths. | Quadratic memory in the number of periods. |
| Refuse every long path. | Refuses any job with more than about ten new periods. |
| Run-length encode the delays, keep both ends of the position, and digest the rest. | Chosen. Jobs with constant periods, and jobs of one request, are exact. A tie on one key that a digest would decide is refused. |

## Containments on the engine

The tracer covers every subset of a containment's members, and the engine covered only the whole set. So writes that cancelled out released an effect, in about 1 of 10,000 seeds.
Treating every member's write like a lost operation would have tainted each later `add` to a hot counter. The fold now carries the tracer's `SubsetRange`.

## A discarded held effect was executed

A rerun cancelled each held emit of its call and held it again under a new id, which had no sign-off. An unpaired emit now keeps an equal held entry of its call.
Matching the entries before the pairing was rejected: a kept entry could then take the call's own effect. The index of an emit includes its epoch, so that it cannot overwrite a kept one.
A kept entry also keeps its earlier timestamp.

## What is left

- A request with a deferred or listed emit stops as `withheld_emit`. To rerun it, the executor must put that emit back into the original, and the shard must pair an emit whose
  decision is a separate step, a worklist row, or still open. The oracle needs the same model.
- The status's `effects` is counted before the commit, from recorded ops. Shards find deferred emits and the effects of expired requests only afterwards.
