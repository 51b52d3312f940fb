# The history of a contained attack expired before its resubmission

Found by a model's reading of the code, and confirmed by the test.

**Symptom.** A containment kept an attack's history past the retention, and a repair undid it. Seconds later, the resubmission skipped the honest requests as `history_expired`.

**Cause.** The containment's trace ends at the commit, and the repair keeps its history only until `done`. The resubmission keeps it again, but starts later.

**Fix.** A repair that reached past the retention keeps its history for 24 hours after `done`, while a containment from before its creation is in force. The runbook resubmits before the lift.

**Cost.** The log nodes keep that history for up to 24 hours longer.

**Test.** `ContainedHistoryTest.resubmitsATaintedRequestThatIsPastRetention`.
