# A resumed request got 400 for a call that had succeeded

- **Found by** `RandomMembershipTest`, in one of 1,000 seeds.
- **Symptom:** A child request called a service, which committed its steps. That service was retired, and the caller's process crashed. The resumed child got 400 for the same call, and went on as if the callee had not run.
- **Cause:** The check for a retired service took a repeated call for a new one.
- **Fix:** A resumed call skips that check until it has recorded a step of its own.
- **Cost:** Such a call can reach a retired service although the earlier attempt had not made it yet.
- **Test:** `ResumptionScheduleTest.resumedChildRepeatsItsCallToAServiceThatWasRetiredSince`.
