# Open worklist rows of repeated effects closed or vanished at the retention

**Found by** a model that tested the retained worklists on real processes.

**Symptom.** After the retention, a row that a repetition had reopened was closed again, and an open `undone_effect` was gone. The worklist was not flagged as incomplete.

**Cause.** A group kept the record of a repetition only if its effect had been withheld, but the repetitions of executed effects change the worklists too.

**Fix.** A group keeps every repetition, with the time of its step. If it drops the record of a withheld or repeated effect at its limit, it also flags the later worklists that may have listed it.

**Cost.** Repetitions count against the 16 MiB of a group. Two more components in `RetainedWorklists.Entry`.

**Tests.** `RetainedWorklistsTest.keepsARepetitionWithTheTimeOfItsStep`, `flagsTheLaterWorklistsThatMayListADroppedRepetition`.
