# A containment stalled a resubmission

Found by the model-written report `growth`.

**Symptom.** Containing one principal during a resubmission stopped it for all others until the lift. After an earlier pass had skipped the same
requests, it was `done` instead, and requests that it counted as skipped ran at the lift.

**Cause.** The containment held a resubmitted request that was already in the outbox, and a shard fetches no decisions while it has one. The old
result `principal_contained` also satisfied the new decision to skip a request that had been sent meanwhile.

**Fix.** The shard withdraws such a request from its outbox before its first step, and lists it as `principal_contained`. One that has started
finishes, also after a crash. A recorded skip counts only once the shard has fetched under the present policy, which proves that it runs nothing.
Letting every sent request run was rejected: after a restart it could start long after `contain` had returned.

**Cost.** The history keeps the `send` of a withdrawn request, which has no step. A child request of a contained principal still delays the requests
that must follow it, for at most 60 s.

**Test.** `ResubmissionCasesTest.skipsARequestWhosePrincipalIsContainedWhileItIsInTheOutbox` and the two tests after it.
