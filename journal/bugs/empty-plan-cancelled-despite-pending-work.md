# `repair plan` cancelled a plan that would have stopped forged work

**Found by** a model-written test on real processes.

**Symptom.** All of a principal's requests were past the retention, and one had a waiting child or a pending effect. The command cancelled the plan as empty, and the lift ran the child. The console offered no plan.

**Cause.** Both took a selection without requests for one without any result.

**Fix.** A selection and a repair's status have `starts_at_retention`. With it, the command still fails but keeps the plan, and the console offers one with a warning. The runbook plans such a repair before the lift.

**Failed attempt.** Exit status 0 with a warning broke the promise that `repair plan` fails if nothing matched. `IncidentCasesTest` showed it.

**Cost.** On a cluster that is older than its retention, a mistyped principal without `--from` leaves an empty plan. It keeps history from expiring until it is cancelled or expires.

**Test.** `RetentionTest.planWithoutRequestsCancelsThePendingEffectOfAnExpiredRequest` in `cli`, and the console's `retention.test.js`.
