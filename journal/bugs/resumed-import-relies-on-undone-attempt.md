# A resumed import succeeded without the fields of an undone attempt

**Found by** a model-run tester, on real processes. It was a regression of [the new resumption](abandoned-import-overwrites-writes.md#the-replacement).

**Symptom.** A second attempt corrected one field, and a repair then undid only the first attempt. The third exited with 0, and all keys lacked their other fields.

**Cause.** A command omitted the fields of all earlier runs on its key, but the admission looked up only the last run.

**Fix.** Each run that accounts for an omitted field passes the admission in turn, so an undone one gives 410.

**Cost.** One more lookup for each such run from before the last repair.

**Test.** `StateCommandTest.importIsNotResumedIfItReliesOnAnUndoneAttempt`.

## What is left

Another model-run tester found a simpler form. A malformed line stopped an import, a repair undid it, and it was resumed as printed, with `--from-line 3967`. It exited with 0, and 3,966 of 5,000 keys were absent.

The 410 comes from the admission of a key on which the import has run. A resumption sends no line before `--from-line`, so it meets no undone run if the later lines have only new keys.
No fix was tried. After a repair of an import, run it again without `--from-line` and `--import-id`.

`StateCommandTest.undoneImportIsNotResumedFromALaterLine` is expected to fail.
