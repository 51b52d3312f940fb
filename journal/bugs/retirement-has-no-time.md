# A retirement through the admin API had no time

**Found by** a model tester, on real processes. It was a regression of `b865d495`, and was never released.

**Symptom.** A service was retired after an honest request. A replay refused that request's restored call and `send`, and listed nothing. After a reinstatement, a replay credited a service that had been retired at the time.

**Cause.** The coordinator gives a `SetRetired` its time when it proposes it. The admin API wraps each change in `Audited`, which that code did not look into, so the time was 0: the present state applied to the whole past.
The simulator submitted the bare command, so no test saw it. The shared script for the original bug passed too, and only its control failed.

**Fix.** `CoordinatorLeader.propose` also gives the time to an audited change. No other code of the coordinator matches an admin command before it is unwrapped.

**Test.** `ReplayVersionTest` now submits retirements as the admin API does. Four of its cases fail without the fix.
