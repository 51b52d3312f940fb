# An undone delayed child was listed as interrupted

**Found by** a model-written test. The fix of `old-delayed-effect-cannot-be-cancelled.md` introduced it.

**Symptom.** A repair undid a running child whose sender was past the retention. `children list` had it as `interrupted`, also after its resubmission, so a responder would complete it a second time.

**Cause.** `Outbox.complete` tested only the time of the child's id, because a lookup did not say whether the child was a member.

**Fix.** A lookup's result names the children that are dropped without being members, and only those are listed. A receiver that drops one passes the reason to the sender.

**Cost.** One component in `LookupResult`.

**Tests.** `ExpiredSenderTest.undoneMemberIsNotListedAsInterrupted`, and `childThatItsReceiverDropsIsListedAsInterrupted` for the converse.
