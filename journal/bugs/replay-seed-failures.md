# Seeds with all kinds of repair that still fail

This entry is model-written. 23,000 new seeds ran with `bin/simulate --all-repairs` on the code of `82bbfb2d`. 22,990 passed, and 10 failed.

| scale | seeds | failed |
|---|---|---|
| `small` | 3,100,000 to 3,106,999 | 5 |
| `growing` | 3,200,000 to 3,206,999 | 3 |
| `membership` | 3,300,000 to 3,306,999 | 1 |
| `membership` | 2,000,000 to 2,001,999 | 1 |

`bin/simulate --all-repairs --scale SCALE --replay SEED` prints a run. `ReplaySeedTest` has eight of them as expected failures. None is reduced, and no cause below is confirmed by a fix.
An error of the oracle is not excluded, except where the records show the fault.

## The values differ from the oracle's

| seed | symptom | diagnosis so far |
|---|---|---|
| 3103492, `small` | A final value is 40011 instead of 40009, and responses differ. | A new child adds -1 to a field in repair 1, is unsent in repair 2, and runs again in repair 3. The engine reruns the child, but has no revision in repair 3 for request 264543186767053824, which reads that field. Its add probably counts as no change against the history of repair 1. |
| 3204345, `growing` | In the first replay, changed and held payloads and responses differ. | Fixed. A child's send was past the retention, and the child started 6.5 s later and was aborted. Its replacement ran at the send if the sender's record was still stored, and so before the covered history, and otherwise at the child's first step. The retention [now decides](../replay-expired-sender.md), in the engine and in the oracle. `AbortedChildRetentionTest` |
| 3206165, `growing` | Repair 2 keeps request 264543146619176960, which the oracle stops as not reproducible. Later values differ. | Not diagnosed. |

## A request is removed that no pass of the oracle stops

The report lists it as stopped.

| seed | symptom | diagnosis so far |
|---|---|---|
| 2000924, `membership` | Request 264543193754768384 is `not_reproducible`, although the code is unchanged. | Fixed. The engine read the stream's snapshot only if its own group had expired something. A stream that is copied to a new group hides its expired records, so fields without a retained write counted as absent. A new `get` also got a wrong value from that. The snapshot is now always read. `RecordVisibilityTest` |
| 3303958, `membership` | Repair 2 removes at least four such requests. | Fixed, and unrelated to the retention. A pass stopped a keyed command at the record of an aborted attempt of a step. The step then ran again without a difference, which supersedes that record, but only the end of a call repeated the pass. `RecordVisibilityTest` |
| 3101213, `small` | A new child stops with `pinned_field` in pass 1. | In the oracle it only reads. The stop may remain from a provisional value. |
| 3205246, `growing` | A callee with a changed input stops with `pinned_field` in pass 3. | Probably the same. |

## Others

| seed | symptom | diagnosis so far |
|---|---|---|
| 3103212, `small` | A resubmit runs a new child of a forger for the first time. The selector of an unreverted repair covers its send's time. | The engine matches a selector only with the send before this repair. The oracle also uses that of the pass. The definition does not decide this. |
