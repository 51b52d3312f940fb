# After a split, a replay ordered a later write before an acknowledged one

**Found by** a model-written test of replays, on real processes.

**Symptom.** A client sets `placed`, waits 50 ms, and sends `ship` to another service, whose call a forged flag suppresses. After a replay, 129 of 7,322 orders were still `placed`.

**Cause.** A new shard continued at the end of its source's reservation, up to a second ahead of the time. The restored call took its caller's timestamp, which was earlier. Only a graceful stop had returned the reservation.

**Fix.** Any next owner's commands wait until the cluster time has reached the end of the reservation, for at most a second. During a split's drain, the source returns its reservation, and reserves 10 ms at a time, so the wait is rare.
Returning it once is not enough, since the source's other keys reserve again before the copy ends.

**Cost.** Up to 100 small records per second during a drain. After a crash, the lease has usually outlasted the reservation. A session that restarts within its process, as after an internal error, delays commands by up to a second.

**Tests.** `StepTimeTest.nextOwnerWaitsForTheEndOfTheReservation`, and `GrowthTest.noRequestFailsWithoutFaults`.

## What is left

A shard's cluster time lags by the one-way delay from its log group. A request that starts within that delay after another's response can get the earlier timestamp, if no key or call connects them.
Using the round trip for an upper bound would put that shard ahead, and with it each shard that it calls. Every response would then have to wait until its timestamp has passed. We did not build that.
`SlowLinkOrderTest` is expected to fail.
