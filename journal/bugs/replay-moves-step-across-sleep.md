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

At first it was not held for a sleep, since the aborted child's executed effects then lose their emits, and a release repeats them. The aborted child's last record bounded its sleeps instead.
So an order expired before the payment that had been acknowledged during the sleep. The next bound was the cutover of the first repair that ran the replacement. That still ended a longer sleep early,
so an unpaid order expired before its deadline, and nothing was listed. The oracle had copied both bounds, until a model reviewer checked it against the rules.

**Fix.** A replacement is a new child like any other, and is held if it would sleep at the cutover. The aborted child's attempted effects are then `irreversible` or `unknown`, or are compensated or reconciled.
Its release repeats them, so neither `--release-held` nor a release by handler or of all rows includes it. Its row has `may_have_other_id`, and only its id releases it. The rows of the first effects stay open.

| option | why not |
|---|---|
| Hold it, and release it like other children | `--release-held` paid twice, where the bound had paid once. Only the `irreversible` row showed that. |
| Flag only the replacements whose aborted child has emitted | Its root does not know the emits of its callees and descendants. |
| Pair the released child's emits like those of a keyed command's new run | Only keyed runs have their effects in the store, so each child would need such entries. |
| Delay the cutover until the sleep ends | Under steady traffic, some tainted child is always asleep. |
| Resume the replacement live | That is exact. Its revisions would have to become journal entries on each shard of its calls, at the activation. We did not build that. |

**Cost.** An operator must decide on each tainted child that sleeps through a cutover. Its release starts with its first step, which can overwrite a later write, such as the payment.
A replacement that an earlier release has run gets its whole sleep when a replay next evaluates it.

**Tests.** `ReplayOrderCasesTest.replacementOfAnAbortedChildSleepsToItsEnd`, `AbortedEffectsTest.commitDoesNotReleaseASleepingReplacement` and `HeldWorklistTest.onlyItsIdReleasesTheReplacementOfAnAbortedChild`.
`ReplayInvariant` checks that no commit releases a replacement, and failed in 3 of 100 seeds without that guard.
The other cases of `AbortedEffectsTest` now restore the child after the end of its sleep, so they still check that a replacement in the past repeats no effect.
