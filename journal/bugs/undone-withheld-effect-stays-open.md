# A withheld payout stayed open on a worklist after a repair had undone its request

**Found by** a model-written test of the fixes.

**Symptom.** After two incidents, one order had a forged payout on the first worklist and the honest one on the second. Nothing told them apart.

**Cause.** The worklist showed each withheld effect without asking whether its request was undone since.

**Fix.** Such a row has `undone_by_repair`, unless a surviving request has repeated the effect. New runs now record their repetitions too, and the cached
worklist changes with those and with each finished repair. The row stays, since a person may have executed it.

The flagged row no longer counts as open, and no sign-off by category covers it. The later repair's worklist has it as an open `undone_effect`, which tells a person to
reverse it. While a surviving request repeats the effect, the two swap. Neither row is removed, so that an equal `reviewed_total` still means an equal list.

**Cost.** A record for each repeated emit of a new run. A worklist reads the retained records of all earlier repairs, and with an undone row those of the later ones too.
A new status, and the member `open` in each row.

**Tests.** `UndoneWithheldEffectTest`, `WorklistViewTest.signOffOfACategoryOmitsASuspendedEffect`.
