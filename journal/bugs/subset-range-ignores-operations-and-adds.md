# A containment released effects after a forged revert and an operation or add

**Found by** a model-written test on real processes. It was a gap in [an earlier fix](forged-revert-is-not-held.md).

**Symptom.** A thief reverted a write of the token's owner. An honest request then checked a threshold after an operation, or added to a field that the owner had set to a text.
Its effect was executed during the containment, and a repair that excluded the owner's request listed it as irreversible.

**Cause.** The fold kept the range of the subsets' values across an operation, and did not check it for an `add`.

**Fix.** An operation on a tainted field makes the range unbounded. An `add` differs unless it applies to the whole range.

**Cost.** After an operation on a tainted field, each `at_least` and `add` is held until a clean request sets the field.

**Tests.** In `ContainmentScopeTest`: `atLeastIsTaintedIfAnOperationFollowsARevertedWrite`, and the adds of `readIsTaintedIfUndoingOneOfTwoWritesChangesIt`.
