# A sleeping request that had added to a hot counter held unrelated effects

**Found by** a model that tested the dependency check on real processes. That check had introduced it.

**Symptom.** After 70,000 further adds to the counter, no effect was executed until the request ended. The status gave no reason.

**Cause.** Each add counted against the search's limit of 65,536 records, although an add depends on nothing. Beyond the limit every request counted as dependent, which no status reported.

**Fix.** The search skips the history's summaries that have only adds, and other adds have a limit of their own. While a failed search holds effects, the status has `all_effects_held` and a warning that names
the oldest unfinished request.

**Cost.** One component each in `HeldCounts` and `HoldReport`.

**Still open.** Beyond the search's limits, unrelated effects wait with that warning. A search backward from each effect's request could release them, and was not attempted.
`DependencyCheckTest.unrelatedEffectIsExecutedWhileARunningRequestHasTooManyDependents` is an expected failure.

**Tests.** `DependentSearchTest`, `DependencyCheckTest.statusNamesTheUnfinishedRequestWhileItsDependentsAreUnknown`.
