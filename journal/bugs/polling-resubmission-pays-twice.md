# A resubmitted request that polls executed its payout twice

Found by the model-written report `resubmit2`. The first fix for [recurring jobs](resubmitted-recurring-job-stops.md) had caused it.

**Symptom.** A forged approval made a request pay at once. Its new run polled with a timer, and paid again after the real approval. No list showed that.

**Cause.** The second of two new timers ran as an ordinary request, although the first run had an attempted effect that no emit had been paired with.

**Fix.** Each child inherits the number of attempted effects' sites with which its ancestors have paired an emit. It is ordinary only if that covers all of them, and if it has the key and handler of a
dropped request. A call that has neither written nor emitted only polls, and its child keeps the guard. The simulator's `ResubmissionInvariant` checks all three.

**Cost.** `Rerun` and `ChildSite` gain `pairedSiteCount` in schema version 6. Older records read as 0, which keeps the guard. A job whose callee emits its effects [kept the guard too](job-with-callees-keeps-guard.md).

**Tests.** `RecurringJobResubmissionTest.withholdsALaterPeriodsEmitIfTheNewRunOmittedAnExecutedEffect` and `withholdsTheNewEffectOfARequestThatOnlyPolls`.
