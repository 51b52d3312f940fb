# An added null member changes what a replay compares

**Found by** a model-written test of the clients, on real processes. Both cases are **open**, no fix was attempted, and neither has a test in the build.

| symptom | cause, from reading |
|---|---|
| A replay corrects a payout, and it is released. A deployment adds a null member to the payload. A second replay then removes the credit, and asks for the payout again. | `RecordedEncodings` knows the original's bytes, but not those of an earlier replay. |
| A request without an idempotency key stops as `not_reproducible` if its call's input has a 0, and gains a null member. | `CallTranscript` digests the whole input, and `Digests` then removes all default members, also the old ones. |
