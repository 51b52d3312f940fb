# After a split, a replay ordered a later write before an acknowledged one

**Found by** a model-written test of replays, on real processes.

**Symptom.** A client sets `placed`, waits 50 ms, and sends `ship` to another service, whose call a forged flag suppresses. After a replay, 129 of 7,322 orders were still `placed`.

**Cause.** A new shard continued at the end of its source's reservation, up to a second ahead of the time. The restored call took its caller's timestamp, which was earlier. Only a graceful stop had returned the reservation.

**Fix.** Any next owner's commands wait until the cluster time has reached the end of the reservation, for at most a second. During a split's drain, the source returns its reservation, and reserves 10 ms at a time, so the wait is rare.
Returning it once is not enough, since the source's other keys reserve again before the copy ends.

**Cost.** Up to 100 small records per second during a drain. After a crash, the lease has usually outlasted the reservation. A session that restarts within its process, as after an internal error, delays commands by up to a second.

**Tests.** `StepTimeTest.nextOwnerWaitsForTheEndOfTheReservation`, and `GrowthTest.noRequestFailsWithoutFaults`.

## Slow links

A shard's cluster time lags by the one-way delay from its log group. A request that started within that delay after another's response got the earlier timestamp, if no key or call connected them.

The round trip of an append bounds that lag, and the process's wall clock now decides within the bound (`ClockLag`). Only timestamps use it, so ids, `now()` and due times stay as they were.

| option | why not |
|---|---|
| Always use the upper bound | That puts the shard ahead, and with it each shard that it calls. Every response would have to wait until its timestamp has passed. |
| Use the middle of the round trip | It is wrong by half of an asymmetric delay, and by half of a slow commit. |
| Keep the last good offset | It does not help a link that is slow from the start. |

**Cost.** A wall clock that is ahead by less than a second puts timestamps ahead, by at most the fastest commit of the last 4 s. A response waits that long for its own commit.

**Test.** `SlowLinkOrderTest.newCallFollowsAWriteThatWasAcknowledgedBeforeItsRequest`.

## What is left

The lag stays if that shard's wall clock is also wrong. And a log group's own time lags by its delay from the metadata nodes, whose samples have no round trip.
That needs a probe, and its bound in each acknowledgement. `SlowLinkOrderTest.newCallKeepsThatOrderIfItsLogGroupGetsTheTimeLate` is expected to fail.
