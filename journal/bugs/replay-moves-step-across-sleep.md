# A replay moved a step across a sleep

**Found by** a model-written test of replays, on real processes.

**Symptom.** A handler sets `waiting`, sleeps 4 s, and expires the order unless it is paid. A forged flag had suppressed one call before that. The replay moved the write of `waiting` to the end of the sleep, over the acknowledged payment.
With one call fewer, the step after the sleep ran before the payment. Nothing was listed.

**Cause.** Steps corresponded by their index, and a sleep took no time. The oracle had the same rule, so no random run could notice.

**Fix.** Steps correspond through the sleeps and calls that they follow. The executor stores the result with each step (`StepShift`). A new sleep delays the next step, up to the request's last record, and raises `now()` in callers and callees too.
A new child that would still sleep at the cutover is held. That is decided at the end of a pass, like a stop: whether it sleeps can depend on values that are not yet valid.

| option | why not |
|---|---|
| End a new sleep at the predecessor's timestamp plus the duration | That keeps the counter and the shard id, so it often equals another request's timestamp. A tie path for it would have to travel with every reply. A hash of the request's id fills the low bits instead. |
| Keep `now()` monotonic across calls | Recorded times fall between shards by their skew, so unchanged callees would run again. Only a new sleep's floor crosses calls. |
| Hold a sleeper in the same pass that removes stopped requests | Its steps had stopped an honest request in 1 of 600 simulator seeds. A pass with sleepers now only holds them. |
| Leave a step without ops after a sleep unrecorded | A rerun can give it a write, which then has no time but the start of the sleep. For old records, the sleep's duration stands in. |

Revisions of earlier replays keep their orders until their call runs again.

**Cost.** One record for each step after a sleep that had none; resumable calls had it already. Bindings and reports grow by about 10 bytes. The calls after a sleep with another duration are new, so their sends start new children, and a `callExternal` among them stops.

**Tests.** `ReplayOrderCasesTest`. The programs of `ReplayPropertyTest` and of the simulator now add and drop sleeps of several durations, around slow callees and callees without ops.

## The replacement of an aborted child

It is not held for a sleep. We tried that: the aborted child's executed effects then lose their emits, and the release repeats them, which 17 tests of `AbortedEffectsTest` showed.
At first the aborted child's last record bounded its sleeps. So an order expired before the payment that had been acknowledged during the sleep, also in a resubmit long after the sleep's end. The oracle had the same bound.

The bound is now the millisecond before the cutover of the first repair that runs the replacement. The coordinator keeps that millisecond free, and such a call is evaluated again whenever the cut moves.
The aborting repair's cutover would be simpler, but is too early for a resubmit. That of each later repair would move the step past live writes.

**Cost.** The steps after such a sleep are validated again in each round, also in the fenced one. A replacement that an earlier release has run moves to the new bound when a replay next evaluates it.

**Tests.** `ReplayOrderCasesTest.replacementOfAnAbortedChildWakesAfterAllWritesBeforeTheCutover` and `replacementThatALaterRepairRunsSleepsToItsEnd`.

## What is left

A sleep that outlasts that cutover still ends at it, so a deadline comes early. `replacementOfAnAbortedChildSleepsToItsEnd` is expected to fail.

| option | why not |
|---|---|
| Hold it, and pair the released child's emits like those of a keyed command's new run | Only keyed runs have their effects in the store, so each child would need such entries. And the release would repeat the first step, which overwrites the payment. |
| Delay the cutover until the sleep ends | Under steady traffic, some tainted child is always asleep. |
| Resume the replacement live | That is exact. Its revisions would have to become journal entries on each shard of its calls, at the activation. We did not build that. |

### Holding the replacement

By the rules, a replacement is a new child, so one that would sleep at the cutover is held. Commit 5273589f built that, with the strict oracle of f74b3dab, and passed 1,000 seeds of `--all-repairs`.
The aborted child's effects were on the worklist, and only its id released the replacement, so `--release-held` did not pay twice. Both commits are reverted, since the result was worse than the early wakeup.

A model tester gave the counterexample to that rule, on real processes and without a fault. An honest child pays, books the payment, and sleeps. The replay undoes its booking and its finished children, while the payment stands.
A sign-off loses the child, and a release pays again under a new id. A resubmit after the sleep's end, a revert and a later replay all leave it held. So no action of an operator gives the right result.
With the bound, it pays once and books once, and only its last step comes early.

The tester proposed that a resubmit run a held replacement in the past once its sleep has ended. We did not try that.
