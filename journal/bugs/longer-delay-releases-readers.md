# A resubmission ran readers before a child whose delay had grown

Found by a model-written test, on real processes and without faults. It is partly fixed.

**Symptom.** A deposit sent its credit with a random delay. In the resubmission, each purchase whose credit drew a longer delay ran before it: 5 of 20 orders returned, and nothing was listed.

**Cause.** `RerunTracker` ignored a child whose delay exceeded that of each descendant that the original had started.

**Fix.** It tracks each child that replaces a started one, up to twice the longest delay of the original's started descendants, plus 60 s.

**Cost.** The message `Answer.Sent` gains a component. If the new delay exceeds 60 s, the readers are skipped as `dependency_pending`.

**Open.** Readers precede a child with a delay beyond that limit, unlisted.

**Failed attempt.** Without the limit, [a forged short delay deferred unrelated orders](forged-short-delay-defers-orders.md) by 7 days each, so that most would expire.

**Tests.** In `ResubmissionOrderTest`: `runsAPayoutAfterACreditWithALongerDelayThanTheOriginal`. `runsAPayoutAfterACreditWithAMuchLongerDelayThanTheOriginal` is expected to fail.
