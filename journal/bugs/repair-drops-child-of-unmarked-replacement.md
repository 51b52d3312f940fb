# A repair dropped the child of a replacement that it had not marked

- **Found by** a model-written test on real processes. It was a regression of `1bdedd3d`, and in no release.
- **Symptom.** A command sent a forged child and an honest delayed one, which makes a debit and sends the credit. A repair undid the command before the delayed child started, and was resubmitted.
  A second repair marked only the forged child. The delayed child then made its debit, and its credit was dropped, even if the selector excluded the delayed child.
- **Cause.** The [attempted fix](pending-replacement-sends-marked-descendant.md) tested each new descendant against the second selector. One that the original did not send matches for all of the original's descendants,
  and the test ignored exclusions of its ancestors.
- **Fix.** `1bdedd3d` was reverted. Matching only descendants with a known counterpart was not tried. It would also need the exclusions of all ancestors, and its own reason in the list of interrupted children.
- **Cost.** The narrower bug is open again.
- **Test.** `MarkedChildResubmissionTest.markingOneChildKeepsTheLaterChildOfItsPendingSibling`.
