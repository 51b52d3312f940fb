# `release-effects` executed the forged effects of an applied repair

**Found by** a model-written test. In a restored cluster, a second repair waited behind the first one's compensator. The release let that run, and with it the second attack's pending payout.

**Cause.** Repairs run one at a time, and one call released both compensators and effects.

**Fix.** While a repair is queued, the call releases only compensators, and names that repair. The command waits until it is done, and calls again. Refusing the call would deadlock.

**Test.** `RestoreForkTest.releaseExecutesNoEffectBeforeTheRepairsThatWaitBehindACompensator`.

**Cost.** A client of the API may have to call twice. The second attack's values still stay until the first call.
