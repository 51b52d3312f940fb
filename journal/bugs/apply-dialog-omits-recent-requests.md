# The Apply dialog omits the most recent requests

**Found by** a model-written test of the fixes.

**Symptom.** Within 1 s of 30 tainted requests and their emails, the dialog said "This undoes 1 request" and "0 effects cannot be reversed". After 2 s it was right.
The apply still enforces its maximum.

**Cause.** A refreshed report reads the closure as last traced, and a plan is traced every 2 s. `CoordinatorLeader.requestClosure` accepts any complete round.

**Fix.** A refresh starts a round at once, and its sections wait for a complete round that began after it. A refresh does not replace a report that is still being computed,
so the dialog waits for that one first.

**Cost.** A refreshed preview takes one more round, and waits while the plan's trace cannot complete one.

**Tests.** `review.test.js`: "counts in the Apply dialog the requests that were tainted after the plan's last trace", and "refreshes the Apply dialog's preview only after a running computation has ended".
