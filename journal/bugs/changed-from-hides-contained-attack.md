# After a change of a containment's `from`, a repair missed the attack

**Found by** a model-written test on real processes.

**Symptom.** A contained attack was past the retention, and the containment's `from` was changed. A repair by principal, created while the containment had no run, was `done` with 0 requests.

**Cause.** Without a run, the selector's default start came from the containment's creation time, which a change of `from` resets.

**Fix.** It is at most the search start that the containment has inherited.

**Cost.** That start has no margin. If history expires while such a repair is being created, the repair is refused and must be created again. This was not observed.

**Test.** `ContainedStartTest`.
