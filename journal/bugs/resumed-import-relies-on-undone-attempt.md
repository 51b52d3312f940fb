# A resumed import succeeded without the fields of an undone attempt

**Found by** a model-run tester, on real processes. It was a regression of [the new resumption](abandoned-import-overwrites-writes.md#the-replacement).

**Symptom.** A second attempt corrected one field, and a repair then undid only the first attempt. The third exited with 0, and all keys lacked their other fields.

**Cause.** A command omitted the fields of all earlier runs on its key, but the admission looked up only the last run.

**Fix.** Each run that accounts for an omitted field passes the admission in turn, so an undone one gives 410.

**Cost.** One more lookup for each such run from before the last repair.

**Test.** `StateCommandTest.importIsNotResumedIfItReliesOnAnUndoneAttempt`.
