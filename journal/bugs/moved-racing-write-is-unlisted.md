# A racing write that moved to another step could land out of order, unlisted

Found by a model's reading of `RerunGuard`, and reproduced in the simulator. The model-written report `fixes5` found on real processes that a moved write can also precede its predecessor, with no timeout at all.

**Symptom.** Without the forged value, another call made a request's write, after its child's. The field kept the wrong one of the two values. Within 10 s of another request's timeout, no list showed that.

**Cause.** A write is recognized by its call and step. One that had moved had no position to compare, so only its successor's timeout listed it. After a timeout, the shard starts no wait for 10 s.
A late write from its original step was always listed.

**Fix.** A write to a field that had a race is listed as `reordered_write` if its step did not write that field in the first run.

**Cost.** Such a request is listed even if its order is right.

**Test.** `RacingAccessResubmissionTest.listsARacingWriteFromAnotherCallWhileWaitsAreSuspended`.
