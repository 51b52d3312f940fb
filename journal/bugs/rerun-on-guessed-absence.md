# A run on a guessed absence removed an honest request, or crashed its service

**Found by** a model-written test of replays, on real processes.

**Symptom.** The corrected path reads a setting that the original had not read. With the default batch size instead of the real one, the step had 20 MB, and the request was removed as `limit_exceeded`.
With a default of 0, a loop filled the heap. A mere plan then ended the process again after each restart.

**Cause.** The executor guessed that an unpredicted field is absent. An oversized result was replaced by an obstacle without observations, which nothing could refute. A lost task was sent again without a limit.

**Fix.**

- A `get`, `at_least`, `get_all` or operation without a known value ends the run, and the executor asks. The engine repeats the item at once, and leaves the call's placed steps as they are.
- A step that would overflow the result stops with its observations, so the stop counts only once they are valid.
- If three instances of a shard have lacked one task, the repair is refused. A stop would be a guess, since a task has many calls, and the process may have ended for another reason.

| option | why not |
|---|---|
| Guess the live store's value | It may be the forged one, and the executor's threads cannot read the store. |
| Send the whole key at the first question | The engine then loads all writes of the key. It does so only after 32 questions. |

**Cost.** One more task for each field that only the corrected path reads; a new call took one or two tasks before. Three crashes or moves of a shard during one task cancel the repair.

**What is left.** A predicted value is one that the field has had, but it can still be wrong, or not fit another. Beyond 32 questions on a key of over 3 MiB, further fields are guessed. A call whose predicted values alone exceed 12 MiB stops without a check of them.

**Tests.** `ReplayPredictionTest`, and `HeapShortageTest.taskThatEndsItsProcessEachTimeRefusesTheReplay`.
