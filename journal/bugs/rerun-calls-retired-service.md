# A rerun wrote to a service that was retired by then

- **Found by** a model-written test on real processes. A restored call credited a retired service, where every live call of that time got 400.
- **Cause.** A retirement had no time, so reruns ignored it.
- **Fix.** The coordinator adds the cluster time to the layout change. A call or send without an original is refused by its step's timestamp. One with an original keeps that one's acceptance or refusal,
  since shards learn of the change with a delay. The executor has only a predicted timestamp, so its result names the period in which it holds, and the engine runs the call again if the step leaves that.
  The same holds for the version of a new call. Recording each shard's own view was rejected: a shard that was down would have none.
- **Old data.** A retirement of an earlier release has no time, so a new call to that service from before the upgrade stops as `not_reproducible`.
- **Cost.** One more member in the layout change, and about 25 bytes of the engine's state per new call.
- **Tests.** `ReplayVersionTest`: the three on retired services. The oracle refuses such calls in the runs with `--scale membership`.
