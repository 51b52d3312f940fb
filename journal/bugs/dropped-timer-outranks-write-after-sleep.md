# A restored timer overwrites, or blocks, a later write that followed a sleep

**Found by** a model-written test of the fixes. It is a regression since `346f68fe`.

**Symptom.** A repair drops a timer. Another request starts before the timer's due time, sleeps past it, and writes the same field. A second repair undoes that request.
After both resubmissions, the field has the timer's value. Oldest first, the request is skipped as `write_conflict`. Newest first, nothing reports the overwrite.

**Cause.** A dropped timer counted at its due time, but any other restored write at its root's time plus the delays of sends, not at the time of its step.
The due time was such an estimate too, so it lacked a sleep before the send. A timer that was restored twice counted at its first restoration.

**Fix.** The footprint has the recorded time of each position, and a dropped timer is due at the recorded time of its send, plus its delay. `WriteOrigin` derives
both for the shards' guards and for the check before a request runs. A request that did not start in the first run has no position in any later one.

Two cases have no order by time alone. A write that ran preceded each request that the same repair dropped, however long that was overdue. Concurrent requests
may send in another order than they started, so due times within 1 s count only if the roots' times agree with them.

**Cost.** `Rerun.PriorPosition` gains `timeMillis`, and `Rerun` and its `ChildSite` gain `recordedDueMillis`, in schema version 6. Older records keep the estimate.
A retry no longer lets a timer overwrite the later write on which it failed: undo that write too.

**Tests.** `RestoredTimerOrderTest` and `KeyWritesTest`.
