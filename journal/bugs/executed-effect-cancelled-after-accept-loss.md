# After `accept-loss`, an executed effect was listed as cancelled

- **Found by** the model-written report `operator`.
- **Symptom:** a group was restored from before an email went out. The repair, applied again, listed the email as `cancelled`, and it left the worklist.
- **Cause:** an effect without an attempt record counted as never attempted, although the log had lost records.
- **Fix:** each directive has the time of the group's last accepted loss. A pending effect that was due by then counts as attempted, so it becomes `unknown`.
  An effect whose step is lost cannot be listed, so each list of a repair with a member from before the acceptance is flagged as incomplete, even if nothing of it was lost.
- **Cost:** an effect that the lost entries had cancelled is `unknown` too, if it was due before the acceptance. The directive has one more field.
- **Tests:** `LossTest.effectWhoseAttemptMayBeLostIsUnknown`, `AcceptLossTest.emptyLogStopsAndResumesFromTheOneVolumeThatIsFound`.
