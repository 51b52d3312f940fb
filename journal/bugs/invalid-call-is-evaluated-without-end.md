# An invalid call was evaluated without end while it awaited a callee

**Found by** the simulator: seed 220002184 of `--all-repairs --causes` did not end. It was not shown on real processes.

**Symptom.** One call of a second replay was evaluated again and again, and its callee never reported.

**Cause.** A missing report matches any reply. So the call's original and its base were both valid in a step that wrote different values, and each evaluation placed one and then the other.
A later step, which stayed as a prediction, read that field. Its node was folded after the evaluation, saw a difference, and scheduled the next one.
Usually the report ends that, and only CPU is lost. We infer that here the callee waited for a later fold, which the loop starved.

**Fix.** A suspect does not schedule an invalid call that awaits a report, since the last report does.
Also skipping a call that awaits an executor raised a chain of 1,000 links from 5,916 to 6,085 executions, and the loop needs a missing report, so that was left out.

**Test.** `InvalidCallTest`. Without the fix, 45 calls of the engines end at their limit of work, for a history of 6 requests.
