# A withdrawal was resubmitted before its deposit

Found by the model-written report `incident`.

**Symptom.** One repair undid a deposit, and a later one the withdrawal that had checked it. Resubmitting the later repair first ran the withdrawal
without funds, and listed it as `completed` for good.

**Cause.** The plan had the members of its own and of later repairs, but not those of earlier ones.

**Fix.** The plan also gets the writes of earlier repairs' members that a member read before they were undone. The reader waits for the writer's
replacement, or is `dependency_skipped` until there is one. They are separate sequences: in the common ones, a writer that is skipped for good would
also have blocked every reader that ran after its compensation.

**Cost.** One more scan of a key for each epoch in which a member read it before an earlier repair. Incidents that do not overlap have none.

**Test.** `ResubmissionCasesTest.waitsForACreditThatAnEarlierRepairHasUndone` and the two tests after it. `RerunOrderCheck` now checks this in every
random run.
