# A stateless or idle shard did not record its version

- **Found by** model-written tests on real processes. A stateless fee service was replayed with a later version's cap, and a new call on an idle shard with a version that had been replaced.
- **Cause.** The version was appended only before a step's record. An executor also took tasks before its recovery had read the versions.
- **Fix.** A session recovers only once a `CodeStarted` record is durable, and takes no task before.
  That alone leaves a call without a record ambiguous: it has its caller's timestamp, which can precede the deployment that it has waited for, or lead the next one.
  So such a call counts as having the version of 2 s earlier, and every call of a request from before a deployment, or up to 3 s after it, gets a record.
- **Old data.** `CodeDeployed` records are still read. A call without a record from their time is other code, unless the next recorded version is the same.
- **Cost.** One more commit before a new version serves. The record has a new tag and a new table. In the 3 s, a call without operations waits for a commit.
- **Tests.** `ReplayVersionTest`: the three on stateless callees and idle shards. In random runs, a live call throws unless its shard has durably recorded its version, and the oracle uses the version that really ran.
