# After a forged short delay, a resubmission deferred all orders but the first

Found by a model-written test, on real processes and without faults. It is a regression of [the tracking of longer delays](longer-delay-releases-readers.md).

**Symptom.** A payout's delay was forged from 7 days to 100 ms. Of 20 orders that shared a counter, one was restored, and 19 were skipped as `dependency_pending`, also in a repetition.

**Cause.** `RerunTracker` tracked each child that replaced a started one, whatever its delay. A pending child defers all field successors of its tree.

**Fix.** It tracks such a child only up to twice the longest delay of the original's started descendants, plus 60 s. With an original delay of 60 s or more, an unchanged delay defers the successors too.

**Cost.** Beyond that limit, the earlier bug is open again. Within it, a new delay above 60 s still defers the successors, which are listed.

**Test.** `ResubmissionOrderTest.defersNoOrderForAChildWhoseForgedDelayWasMuchShorter`.
