# A `reapply` was refused once the attack had passed the retention

**Found by** a model-written test. A balance that a `done` replay had corrected to 80 was 1,000,000 again, and no repair could reach it.

**Cause.** The `reapply` counted the retention from its own creation, and the resumed group let its history expire before it.

**Fix.** It inherits the lost repairs' start of retention, and no group expires history while the policy awaits it.

The test first passed only because its other group had no record to expire. Once every shard recorded its version at its start, it failed.
So expiry now also stands still while any group does not report to the coordinator.

**Test.** `LostReplayTest.reapplicationReachesAnAttackThatHasPassedTheRetention`.

**Cost.** Histories grow while a group is down, and until the `reapply` or a release. It is still refused if the attack had passed the retention before the loss.
