# A search omitted delayed child requests

Found by the model-written report `incident`.

**Symptom.** `find requests --to T` listed 4 of 6 requests. It omitted children that were sent before T and started over 10 minutes after it.

**Cause.** The search ended at the first step 10 minutes after T, but a child's time is that of its id, and it can wait without limit.

**Fix.** The search goes on to the end of the history.

**Cost.** A search with `to` reads all later records of its principal or trace id, or all later records if it has neither. It already did so after any
layout change.

**Test.** `DelayedChildSearchTest`.
