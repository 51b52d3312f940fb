# A withheld payout stayed open on a worklist after a repair had undone its request

**Found by** a model-written test of the fixes.

**Symptom.** After two incidents, one order had a forged payout on the first worklist and the honest one on the second. Nothing told them apart.

**Cause.** The worklist showed each withheld effect without asking whether its request was undone since.

**Fix.** Such a row has `undone_by_repair`, unless a surviving request has repeated the effect. New runs now record their repetitions too, and the cached
worklist changes with those and with each finished repair. The row stays, since a person may have executed it.

**Left open.** The row counts as open until it is signed off, and the later repair's own lists do not name it. The two belong together: while only this row
tells a person to reverse an executed payout, it must not close by itself. No fix was attempted.

**Cost.** A record for each repeated emit of a new run. A worklist with an undone row also reads the records of all later repairs.

**Test.** `UndoneWithheldEffectTest`. Its `undoneEffectDoesNotCountAsOpen` and `repairListsTheWithheldEffectsOfTheRequestsThatItUndoes` are expected failures.
