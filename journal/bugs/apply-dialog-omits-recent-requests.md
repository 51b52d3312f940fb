# The Apply dialog omits the most recent requests (open)

**Found by** a model-written test of the fixes.

**Symptom.** Within 1 s of 30 tainted requests and their emails, the dialog said "This undoes 1 request" and "0 effects cannot be reversed". After 2 s it was right.
The apply still enforces its maximum.

**Cause.** A refreshed report reads the closure as last traced, and a plan is traced every 2 s. `CoordinatorLeader.requestClosure` accepts any complete round.

**Not fixed, and not attempted.** A refresh must start a round, and its sections must wait for a complete round that began after it. That changes the coordinator's `RunControl`.

**Test.** `review.test.js`, "known issue: the Apply dialog omits requests that were tainted after the plan's last trace". It asserts that the check fails.
