# A category's sign-off closed an effect that became `unknown` later

**Found by** a model-written test of real processes.

**Symptom.** After `accept-loss`, a reapplied repair listed a payout as `unknown`. Its row was closed, with the note of an earlier sign-off.

**Cause.** The category was assumed not to grow, so its sign-off stored no ids and applied to every row.

**Fix.** The sign-off of an `unknown` category with up to 1,024 rows stores their ids. One without ids covers nothing once its category has more rows than it accounts for.

**Cost.** In the second case, the rows that were signed off open again.

**Remains.** A sign-off without ids does not notice a loss that removes at least as many rows from its category as it adds.

**Test.** `WorklistViewTest.signOffOfACategoryOmitsALaterEffect`. `signOffOfACategoryOmitsAnEffectThatReplacesALostOne` is expected to fail. It builds the worklists from before and after the loss directly.
