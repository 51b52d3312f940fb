# A repeated resubmission ran a request twice after an accepted loss

**Found by** a model-written test of real processes.

**Symptom.** A resubmitted transfer debited in log group 1 and credited in group 0. Group 1 was restored to before the resubmission. `--status` said "1 completed", and a repetition credited again, both with exit status 0.

**Cause.** The only record that a request has run is in the stream of its shard. The status has the counts that the metadata group saved.

**Fix.** The metadata group keeps the time of a repair's first resubmission. If a stream's last accepted loss is later, its group turns each decision to run a request without a result into the skip `result_unknown`.
That also covers a running or paused resubmission, and a stream that has moved. After a later loss of any group the status has a warning, and the command counts the rows and exits with 3.

**Cost.** Requests that never ran are skipped too. After a loss of group 0, that applies to the first resubmission of any repair that committed before it, since an earlier one may be lost.
A resubmission that an earlier release started counts as preceding every loss. Three records gain a component, and `SkipReason` a constant.

**Remains.** The API's counts are still the saved ones. No fix was attempted.
A request whose start survives has [its own fix](started-resubmission-runs-twice-after-accept-loss.md).

**Test.** `LostResubmissionTest`, `AcceptLossTest.resubmissionThatPrecedesALossNeedsFollowUp`.
`AcceptLossTest.resubmissionStatusOmitsALostResult` is expected to fail.
