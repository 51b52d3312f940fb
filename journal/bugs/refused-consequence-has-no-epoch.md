# The 409 for a late consequence has no epoch

**Found by** the model-written independent check, on real processes.

**Symptom.** A command whose cause a repair has revoked gets 409 without `Untaint-Repair-Epoch`.

**Cause.** `Admission.startCauseLookup` aborts the call before it has an id, and the header is written only with an id.

**Open.** No fix was attempted, and the build has no test of it.
