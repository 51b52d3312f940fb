# A second repair compensated an effect that the first one had cancelled

**Found by** a model-written test. The fix of `old-delayed-effect-cannot-be-cancelled.md` introduced it.

**Symptom.** A repair by principal and `service` cancelled the effect of a delayed child as `expired_request_effect`. A second repair undid the child, and compensated the effect or listed it as `irreversible`.

**Cause.** A member's effect that was not in the outbox counted as executed. But `ExpiredEffects` also removes effects of requests that a later repair can undo: a delayed child, or a request of the oldest retained minute.

**Fix.** Such a removal leaves a tombstone in the store: an attempt record without an effect. It outlasts restarts, moves and splits. The second repair and its plan report the effect once, as `unknown`, since a person may have executed
it from the first worklist. For a resubmission, that status overrides `cancelled`.

**A rejected design.** The tracer could look for the first status in the history, but after a split that can be in another log group than the emit.

**Cost.** A store entry with a key of 9 bytes for each such effect, which stays unless a repair undoes its request. One scan of the attempt records at each start, and a read of the store for each member's effect that is older than the newest tombstone.

**Limits.** An effect that was cancelled in this way before the fix has no tombstone. No release with schema version 6 or lower cancels one.

**Tests.** `ExpiredSenderTest.secondRepairReportsACancelledEffectAsUnknown`, `TreeEffectsTest`.
