# A double click confirms figures that the operator never saw

**Found by** a model-written test of the fixes.

**Symptom.** A Lift dialog showed 2 held effects when 7 were held. A double click on its button released all 7.

**Cause.** The first click was refused. The dialog reloaded with the new maximum, and its new button took the second click.

**Fix.** A dialog ignores a click whose click count is above 1, and its button is disabled for 1 s after a reload.

**Cost.** A confirmation can be repeated only 1 s after the new figures appear.

**Test.** `review.test.js`, "does not confirm the reloaded figures with the second click of a double click".
