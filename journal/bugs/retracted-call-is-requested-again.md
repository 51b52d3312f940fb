# The engine requested a call that had neither a record nor an input

**Found by** the simulator, with seed 91014661 on `76ec455c`.

**Symptom.** The shard threw in `CorrectedRun`, and its running commands got `OUTCOME_UNKNOWN`.

**Cause.** A new call's task ran out of memory. Meanwhile its caller had retracted the call. The engine repeated the item without an evaluation, from the present binding, which had no input.

**Fix.** A call without an original and without an input is not requested. This costs nothing. Questions for fields now repeat items in the same way, so the case is common.

A review had suspected a tail of the history that is read in pieces. That was not the cause, but no run had covered it: two thirds of the simulator's seeds now read 1 or 7 records at a time.

**Tests.** `ReplayPredictionTest.callThatIsRetractedWhileItRunsIsNotRequestedAgain`, and `ReplayPropertyTest`.
