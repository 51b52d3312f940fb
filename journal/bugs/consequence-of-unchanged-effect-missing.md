# A consequence was missing although its effect was unchanged

**Found by** model-written tests.

**Symptom.** A credit was removed, or stayed removed, after its emit had moved to a later step, had got its delay back, or had lost an equal one. A message that was refused before a revert was on no list.

**Cause.** The engine decided once for all equal emits of a request, and compared their steps with the original's. The pairing decides for each effect. A refusal had no record.

**Fix.** The engine repeats the pairing's first round for each original effect, and the closure keeps those that have an emit, by `Cause.deriveKeptId`. The emit must precede the consequence:
one that follows it may depend on it, and the pass would never settle.

The other rounds need what only a shard knows, and a new run pairs after the repair. So the worklist joins the unchanged effects with the removed and refused consequences, and lists
each as `missing_consequence`. A refusal is durable before its 409.

| option | result, by reading |
|---|---|
| Feed the shards' pairings back into the engine | A kept consequence changes emits, which change pairings, so it needs passes across shards. It would still not cover refusals. |
| Count an effect without its consequence as compensated | Its emit would be `held`, and a release would repeat a payout whose webhook was lost. |

**What remains.** A consequence is listed, not kept, if another request makes its emit, or if its request has equal effects in several calls.
Random runs rarely move an emit: 200 seeds passed with the decision per effect switched off, so only the scenarios check it.

**Cost.** A new record, for which each 409 waits. A worklist with unchanged effects reads all retained consequences, up to three times.

**Tests.** Three cases in `CauseTest`, and two in `MissedBookingTest`. The oracle no longer lets a moved emit revoke, and `CauseInvariant` demands the record.
