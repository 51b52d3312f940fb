# A removal at full size took 79 s instead of 10

**Found by** [the run at full size](../full-size-with-reconcilers.md). The leaders' `fold` took 7 to 62 s, mostly on one thread, against 2 s in earlier runs. One call lasted so long that the status said `blocked`.

**Cause.** The [exemption of reconcilers](reconciler-booking-lost.md) asked first whether a step was a reconciler's, and then whether it observed a difference. The first needs the step's record.
So every surviving operation after a member's operation was read from the cold history, one at a time. A hot seller's pricing has very many. A profile had 97% of `fold` there.

**Why no benchmark on one machine showed it.** `medium.yaml` has its history in memory, and it was the only removal that was compared after that change.

**Wrong guess.** We first saw it with a lost zone, and suspected the failover. We even read this line, and dismissed it, believing that Tamberlo had no field with an opaque value. A removal without a fault, under a profiler, settled it.

**Fix.** The record is read only for a step that would otherwise join. `fold` now takes 0.3 to 0.5 s, and the removal 10.6 s.

**Test.** `TracerTest.eachOperationAfterThatOfAMemberIsReadOnce`.
