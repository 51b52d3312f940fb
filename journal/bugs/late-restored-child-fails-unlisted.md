# A restored child that failed after its repair had expired was on no list

**Found by** a model-written test of real processes.

**Symptom.** A resubmitted request debited 100, and sent the credit with a delay beyond the retention. A live write made the credit fail. The status said `failed: 0`, and the resubmission's lists were gone.

**Cause.** Such a failure is read only through the repair's closure, which expires.

**Fix.** The sender's outbox also lists the child as interrupted, until an operator dismisses it. A shard does not know the retention, so it does that if the delays before the child add up to 30 s or more.

**Cost.** Within the retention, such a child is listed twice, and its entry stays after a retry. The entry's reason says so.

**Test.** `LateRestoredChildTest.listsAChildThatFailsAfterTheRetention`.

**Open.** In another model-written test, a child with a delay of 20 s failed unlisted, after a resubmission in the last 20 s of the retention. The records expire by the original's age, not by the delay.
`listsAChildWithAShortDelayThatFailsAfterTheRetention` is expected to fail.

**Failed attempt.** The outbox listed each failed delayed child that was due at least 30 s after the original's start. That test then passed, but the condition holds in almost every resubmission.
In a simulated one, 40 s after the original and with a long retention, a child with a delay of 2 s was listed as interrupted, which violated `ResumptionInvariant`. Each such entry would raise an alert, and ask the operator to complete work that a retry also repeats.
