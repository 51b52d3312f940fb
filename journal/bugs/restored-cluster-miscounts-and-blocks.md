# Before its release, a restored cluster counted no held effect, and blocked keys

**Found by** a model-written test. `--lift --max-held 0` released five tainted payouts. With 70 waiting compensators, a key with a reconciler got 503 until the release.

**Cause.** The restore stopped effects before the containment's check, which counts them. Waiting compensators took all 64 slots of the resolver, and a reconciler's decision needed one.

**Fix.** Effects pass the containment's check, and wait just before their attempt. A decision with a reconciler runs no compensator, and takes no slot.

**Test.** `RestoreForkTest.containmentCountsItsEffectsBeforeTheRelease` and `reconcilerRunsWhileCompensatorsWaitForTheRelease`.

**Cost.** None.
