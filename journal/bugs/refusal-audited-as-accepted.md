# Refusals were not audited, or were audited as accepted

**Found by** a model-written test on real processes.

**Symptom.** A viewer's import, scan, change feed and `release-effects` left no entry. An import, an abort or a release that was refused later had only the entry `accepted`.

**Cause.** A table of routes decided what was audited, and lacked the newer ones. An action that shards carry out has its entry first, since that entry also fences older calls.

**Fix.** A refusal without a route is audited as `call`. If a call fails with a 4xx status after its entry, a further command gives that entry the reason.
A second entry would have left the false one. After a 503 the outcome is unknown, and the entry stays `accepted`.

**Tests.** `AdminGateTest.auditsEachChangeThatAViewerAttempts` and `auditsTheRefusalOfAShardAsTheOutcome`.
