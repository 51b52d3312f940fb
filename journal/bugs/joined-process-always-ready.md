# A joined or drained process was always ready

- **Found by** the model-written reports `operator` and `stress`.
- **Symptom:** `/health/ready` was 200 on a removed process, and on one whose log group had stopped or had no quorum.
- **Cause:** without a home shard, readiness meant only that the placement table had the process.
- **Fix:** such a process is ready if it serves or stands by for a shard. Otherwise it needs a response of the coordinator within 8 s, and no outage of a shard that it hosts. A removed process is never ready.
- **Cost:** a process without shards is not ready while the metadata group is down, although it might forward.
- **Test:** `AssignmentTest.drainedProcessIsNotReadyWithoutTheLog`.
