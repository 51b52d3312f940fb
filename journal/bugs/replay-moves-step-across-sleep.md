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

## What is left

The replacement of a child that a cutover has aborted in a sleep is not held. We tried that: the aborted child's executed effects then lose their emits, and the release repeats them, which 17 tests of `AbortedEffectsTest` showed.
So the last record of the aborted child's root bounds the replacement's sleeps. The unfinished one ends early, as before, and so do those of a callee that had not replied. A fix must resume the replacement live after the cutover, or pair a released child's emits as a keyed command's new run does.
`ReplayOrderCasesTest.replacementOfAnAbortedChildSleepsToItsEnd` is expected to fail.
