# A marked child of an expired sender was resubmitted

- **Found by** a model-written test on real processes.
- **Symptom.** A forged delayed child ran within the retention, and its sender was past it. A resubmission ran it again and executed its payout, although a later repair had selected it.
  With two log groups, so did the resubmission of the repair that had marked it.
- **Cause.** Such a child matches a default start by the time of its first step. A resubmission's plan compared only its id, and took the causes of members from the closure of group 0, which may lack that step.
- **Fix.** `PlanEntryLister` also tests the first step. A retained replacement now matches by its original's time even if that precedes the default start; a selector that ended before the resubmission had missed it.
- **Cost.** The plan can read more steps of a child that an earlier repair has undone.
- **Test.** `MarkedChildResubmissionTest`.
