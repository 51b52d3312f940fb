# An accepted loss fails a resubmitted request that has lost no step

**Found by** a model-written test on separate processes.

**Symptom.** Two resubmitted transfers had debited, and waited for a callee that was down. Their log group lost one unrelated write. After `accept-loss`, both failed with `outcome_unknown`, with a debit and no credit.
A repair of their ids and `--retry-failed` restored neither. One was skipped as `write_conflict`, since a live request had overwritten its field.
The other paid without its reservation, which the repair had compensated and the retry withheld as `compensated_effect`.

**Cause.** A regression from [the fix of a double credit](started-resubmission-runs-twice-after-accept-loss.md), before which both completed. The restored log does not show which requests had further steps,
so `Resumption.mayHaveLostSteps` applies to every unfinished resubmitted request.

**Fix.** None was attempted. The earlier fix stays, since these requests are listed as failed, and the double credit was listed as `completed`.

**Cost.** The operator completes such a request by hand.

**Test.** `LostResubmissionTest.resumesRequestThatHasLostNoStep` is expected to fail.
