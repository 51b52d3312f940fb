# A resubmitted request ran twice if only its start survived a loss

**Found by** a model-written test.

**Symptom.** A resubmitted transfer debited in one log group and credited in another. The first group was restored to a state with the step that sends the request, or with its debit, but without its result.
After `accept-loss`, the transfer had debited 10 and credited 20, and was listed as `completed`.

**Cause.** The outbox delivered the request again. The callee had deleted the journal entry that deduplicates the call, since the request had ended.

**Fix.** A shard neither starts nor resumes the handler of a resubmitted request whose id precedes its stream's last accepted loss. It records a last step with `outcome_unknown`, so the request is listed as failed.
The operator checks its surviving steps, and completes it by hand. A repair of the failed ids with `--retry-failed` [can credit twice](retry-repeats-child-of-lost-step.md).

**Cost.** A resubmitted request that was unfinished when its group stopped fails too, [even if none of its steps is lost](accept-loss-fails-intact-resubmitted-request.md), and can stay half done. A shard runs at most 32 at a time.

**Remains.** A child request whose completion is lost may run again, as documented. That includes the children of a resubmitted request.

**Test.** `LostResubmissionTest.interruptsRequestIfOnlyItsStartSurvives`, with an immediate restore, and with one after 10 s.
