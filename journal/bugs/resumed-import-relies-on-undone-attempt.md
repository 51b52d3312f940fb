# A resumed import succeeded without the fields of an undone attempt

**Found by** a model-run tester, on real processes. It was a regression of [the new resumption](abandoned-import-overwrites-writes.md#the-replacement).

**Symptom.** A second attempt corrected one field, and a repair then undid only the first attempt. The third exited with 0, and all keys lacked their other fields.

**Cause.** A command omitted the fields of all earlier runs on its key, but the admission looked up only the last run.

**Fix.** Each run that accounts for an omitted field passes the admission in turn, so an undone one gives 410.

**Cost.** One more lookup for each such run from before the last repair.

**Test.** `StateCommandTest.importIsNotResumedIfItReliesOnAnUndoneAttempt`.

## A resumption from a later line

Another model-run tester found a simpler form. A malformed line stopped an import, a repair undid it, and it was resumed as printed, with `--from-line 3967`. It exited with 0, and 3,966 of 5,000 keys were absent.

**Cause.** The 410 comes from the admission of a key on which the import has run. A resumption sent no line before `--from-line`, so it met no undone run if the later lines had only new keys.

**Fix.** A resumption first sends the keys of the earlier lines, without fields. Such a command sets nothing, and passes the admission for every run of the import on its key.
The command leaves out a malformed line, and the shard accepts a key that is too long, so `--from-line` still skips a bad line.

| rejected | why |
|---|---|
| Ignore `--from-line` | It would set the lines that the operator means to skip. |
| Check only the last earlier key | A repair can undo some keys of an import and keep others. |
| Refuse after any repair since the import began | After an unrelated repair, only a new import would remain, which overwrites clients' writes. |

**Cost.** A resumption reads the earlier lines once more, and makes one lookup for each of their keys. It cannot check a line that was deleted from the file.

**Tests.** `StateCommandTest.undoneImportIsNotResumedFromALaterLine` and `resumptionSetsNoFieldBeforeItsFirstLineAndIgnoresBadLinesThere`.
