# A containment released an effect that depended on a suspended request

**Found by** a model that tested the dependency check on real processes.

**Symptom.** An effect was executed although its request had read the write of an unfinished one, which later read a forged value. A split or a drain had suspended that child, or it was a keyed command
whose client had got 500 and repeated it later.

**Cause.** A shard listed only the requests with a call in memory.

**Fix.** It also lists those whose root call has a journal and no end. At the first poll of a containment it scans the store for them, and from then on follows its steps. A shard that becomes silent keeps the requests
of the previous poll. The groups skip a request that a repair has undone, since that keeps its journal but cannot resume.

**Cost.** The dependents of a keyed command that its client has abandoned wait until the key expires, after 24 hours. `ListRunning` has the layout version.

**Tests.** `DependencyCheckTest.effectWaitsFor*`, `heldEffectStaysHeldWhenTheShardOfTheRunningChildStops`.
