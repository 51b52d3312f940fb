# A restored command's idempotency key still got 409

**Found by** three model-written tests of the unchanged product.

**Symptom.** A repair marked a keyed command, and a revert restored it. A repetition still got `request_undone`, so its client sent the deposit again under a new key. Every such 409 also had the epoch from before the repair.

**Cause.** A group answered a lookup in two searches. The first stopped at the newest closure. The second, meant for the work of expired requests, applied all selectors, including the reverted one.
Only a surviving call took the lookup's epoch.

**Fix.** One search, from the newest closure back to the first that has or matches the request (`StreamSession.decideVerdict`). Every abort of an undone call names the epoch that showed it.

**Cost.** None.

**Test.** `NewChildIdentityTest.repeatedKeyIsUndoneOnlyUntilTheRevert`. `AtomicVisibilityInvariant` checks in all random runs that the epoch of a 409 has removed its request.
