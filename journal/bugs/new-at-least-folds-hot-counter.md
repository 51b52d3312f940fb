# One new `at_least` made an engine read a hot counter's whole history

**Found by** a model-run replay of `incident.yaml` on 223 machines.

**Symptom.** One staging round took 44 s, where the others took 1 to 5 s. Two of the 24 engines ran on one thread for 28 and 36 s, with about 2,000 cold disk reads per second.

**Cause.** The forged requests had added to the supporting services' event counts, so those fields were counters from the start of the attack on: summaries, and no fold.
A counter allowed new adds, but no new `at_least`. A step that needed the value ended the counter, and the fold then read every record since the *first change*, serially. One such field, in one of the two groups, had 403,366 adds.

New steps are rare in Tamberlo. But a starved machine had left requests running at the round's cut. A pass stopped nine of them provisionally, and the round had six new children,
as the replacement of a running `settle` causes. A replacement repeats the calls to the supporting services without records. The last, fenced round had five new children, so the same could have held all commands.

We have no profile of that round. On one machine, `small.yaml` with paused ledger, seller and supporting processes gave the same kind of round, with 18 stops and 23 new children.
A stack trace at each end of an event counter showed that the prediction for a call had ended 35 of them.

**Wrong guess.** We first blamed the removal of seven failed requests that read hot fields. They had started at least 18 s into that round, and the next one removed them in 4.5 s, although one had added to a count of 98,207.
A removal only subtracts from a counter.

**Fix.** A counter gives the value before a step: the recorded one, plus all changes, less those of the later nodes. It accepts new `at_least`s that precede the step's adds, and puts their thresholds into its summary.
If the bounds then no longer prove a result, the fold starts as before, and checks the step.

**Tests.** `ReplayCostTest.newCallThatChecksAHotCounterDoesNotFoldIt` counts the reads for 5,000 events: 15,080 before, and now under 5,500, since its history has no stored summaries.
`thresholdsOfNewCallsAgreeWithASerialRun` compares 40 seeds with a serial model. Without the new thresholds in the summary, 28 of them fail, and none of 1,500 seeds of `ReplayPropertyTest` did.

With the fix, a run with the same pauses committed with 12 stops and 12 new children, no prediction ended a counter, and the oracle agreed with every field.

**Cost.** Each such read walks up to 1,024 nodes in memory.

**What is left.** A new `get`, an `at_least` after an add of its step, a threshold within the bounds, or more than 1,024 later changes still start the fold at the first change, on one thread.
A fold that skips summarized ranges would cover those too. We did not build it, and did not repeat the run at full size.
