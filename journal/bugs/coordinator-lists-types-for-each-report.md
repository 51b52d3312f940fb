# The coordinator visited all processes for each report

**Found by** [the run at full size](../full-size-with-reconcilers.md). During a replay, the coordinator's event loop was 75 to 90% busy, against 18% before it.

**Cause.** While a repair is uncommitted, each report of a group made the coordinator list the effect types that the 1,000 processes declare. In a removal's profile, that was two thirds of its reconciliation.

**Fix.** The list is cached. A process with changed code renews it at once, and otherwise it lasts for 100 ms. No replay has run at full size since.

**Test.** `DeploymentCheckTest`.
