# Seeds with all kinds of repair that failed

This entry is model-written. 23,000 new seeds ran with `bin/simulate --all-repairs` on the code of `82bbfb2d`. 22,990 passed, and 10 failed.

| scale | seeds | failed |
|---|---|---|
| `small` | 3,100,000 to 3,106,999 | 5 |
| `growing` | 3,200,000 to 3,206,999 | 3 |
| `membership` | 3,300,000 to 3,306,999 | 1 |
| `membership` | 2,000,000 to 2,001,999 | 1 |

All are fixed. Any change of timing shifts a seed, so each cause has a directed test. On `ea9fb750`, `bin/simulate --all-repairs --scale SCALE --replay SEED` prints a run.
The table omits seeds 3101124 and 3102996, which were faults of resumption and involved no repair.

## The values differ from the oracle's

| seed | symptom | cause |
|---|---|---|
| 3103492, `small` | A final value is 40011 instead of 40009, and responses differ. | A new child ran in repair 1, was unsent in repair 2, and ran again in repair 3. The fold started at the child's order, with repair 2's base, but the node that held the base sorted after the child's. The child's add gave the recorded value, which counted as no change of its node, so the later nodes kept the base. The start node now precedes every step with its order, for any op and any kind of call. `ReplayChildCasesTest.childThatIsSentAgainCorrectsItsReaders` |
| 3204345, `growing` | In the first replay, changed and held payloads and responses differ. | A child's send was past the retention, and the child started 6.5 s later and was aborted. Its replacement ran at the send if the sender's record was still stored, and so before the covered history, and otherwise at the child's first step. The retention [now decides](../replay-expired-sender.md), in the engine and in the oracle. `AbortedChildRetentionTest` |
| 3206165, `growing` | Repair 2 keeps request 264543146619176960, which the oracle stops as not reproducible. Later values differ. | A crash had lost the only record of a query callee. The version that ran showed that, but the executor went on to the next version, which was allowed to have reads without a record. Now no version is. So a deployment that adds a read to a callee without any op needs its earlier version registered. `ReplayEngineTest.removesRequestWhoseLostQueryALaterVersionRepeats` |

## A request is removed that no pass of the oracle stops

The report lists it as stopped.

| seed | symptom | cause |
|---|---|---|
| 2000924, `membership` | Request 264543193754768384 is `not_reproducible`, although the code is unchanged. | The engine read the stream's snapshot only if its own group had expired something. A stream that is copied to a new group hides its expired records, so fields without a retained write counted as absent. A new `get` also got a wrong value from that. The snapshot is now always read. `RecordVisibilityTest` |
| 3303958, `membership` | Repair 2 removes at least four such requests. | Unrelated to the retention. A pass stopped a keyed command at the record of an aborted attempt of a step. The step then ran again without a difference, which supersedes that record, but only the end of a call repeated the pass. `RecordVisibilityTest` |
| 3101213, `small` | A new child stops with `pinned_field` in pass 1. | An executor guesses that an `add` succeeds, and a counter checks that once the step is placed. A step that stops is never placed, so nothing noticed that it really fails and writes nothing. Such a step's adds are now checked first. `ReplayValueCasesTest.stepWhoseAddFailsDoesNotStopAtItsPinnedWrite` |
| 3205246, `growing` | A callee with a changed input stops with `pinned_field` in pass 3. | The same. |

## The oracle was wrong

| seed | symptom | cause |
|---|---|---|
| 31000346, `small`, causes | An effect is unpaired, and the oracle expects `changed`. | An operator had released its corrected payload. The next repair left the key alone, but the oracle paired all its effects again, and gave the replaced one another emit of its request. Such pairs now stay, like those of a new run. |
| 31000679, `membership` | No `allow_compensations` is required, and the oracle expects it. | An `unknown` effect had got its emit back by a revert, and lost it again. It is never compensated, but the oracle counted every attempted effect. |
| 7200324, removals | The serial oracle finds no reason for a member. | Only an aborted attempt of its step had read the forged value. That may have caused the abort, so the tracer counts it, as does the removal's oracle. The serial oracle now gets such reads too. |
| 31005431, `growing` | A replay is refused for the retention, although its selector's times are covered. | The selector also includes the id of an older request. The check accepted that only if the refusal named the request, but the engine had met an expired new child first. |

## Others

| seed | symptom | cause |
|---|---|---|
| 3103212, `small` | A resubmit runs a new child of a forger for the first time. The selector of an unreverted repair covers its send's time. | The engine matched a selector only with the send before this repair. A new child's root now matches all selectors in force with each binding. That is a status of the child and no join, since a send's timestamp is provisional. `ReplayChildCasesTest.newChildStaysRemovedWhileAnEarlierSelectorMatchesItsSend` |
