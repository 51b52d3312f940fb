# An upgrade backdated the version of a shard without records

- **Found by** a model-written test on real processes. A stateless fee service got v2 at the upgrade from `76ec455c`, and a sale of v1's time was replayed with v2, without a confirmation.
- **Cause.** `CodeVersions` took an empty stream for a new cluster, and recorded the present version as valid from the beginning. Under `76ec455c`, a shard could serve without any record.
- **Fix.** That also requires that the stream's lineage has no branch of another process. Otherwise the version starts at the present timestamp, and earlier calls have an unknown one.
  The stream's id limit cannot show an earlier owner, since a release lowers it to the time of the last id.
- **Cost.** Such earlier calls need `--allow-other-code`. A shard whose first process ends before it records its version records all calls for 3 s, as after a deployment.
- **Test.** `StepDetailsTest.firstRecordedVersionDoesNotCoverTheTimeOfAnEarlierProcess`.
