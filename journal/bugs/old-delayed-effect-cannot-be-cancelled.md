# A delayed effect whose request had expired could not be cancelled

**Found by** a model, as a relative of `old-pending-child-cannot-be-undone.md`.

**Symptom.** A forged effect with a delay above the retention was held by a containment. A repair by principal was `done` and left it, and the lift executed it.

**Cause.** A repair cancelled only the effects of its members, and a request past the retention cannot be one.

**Fix.** For a repair by principal without `from`, the directive carries the principal and the start. Each shard then attempts none of that principal's older effects, and removes them before it finishes (`ExpiredEffects`).
The request keeps its writes, such as the debit of a payout, so the effect also goes on the worklist, as `expired_request_effect`.

**Cost.** One component in `ShardDirective`, one `WithheldKind`, and one scan of each shard's pending effects in such a repair.

**Limits.** A pending effect has no root call, so `service` and `handler` do not narrow this. The plan omits it. A selector with `trace_ids` needed [another fix](trace-selector-misses-expired-effect.md).

**Tests.** `ExpiredSenderTest`, `LateWithheldEffectTest.worklistHasTheCancelledEffectOfAnExpiredRequest`.
