# A pending replacement sends a marked descendant again

- **Found by** a model-written test on real processes. **Open.**
- **Symptom.** A repair undoes a command, its delayed child and a grandchild, and is resubmitted. While the new child waits, a second repair marks only the old grandchild. The new child then sends it again, and it runs.
  Repeating the second repair afterwards undoes it.
- **Cause.** The new grandchild is sent in the second repair's epoch, so neither the tracer nor a lookup tests it against that selector. `descendant_marked` is decided only before the root runs.
- **Failed attempt.** In `1bdedd3d`, the receiver looked up each such descendant before its first step, and dropped one that matched a later repair's selector. That fixed this case,
  but [dropped honest requests](repair-drops-child-of-unmarked-replacement.md), which no further repair restores, so it was reverted.
  It also missed a sender that waited until the repair's closure had expired, and a repair with an earlier `to` that committed within 1 s of the resubmission.
- **Test.** `MarkedChildResubmissionTest.pendingReplacementDoesNotSendAMarkedDescendantAgain` is an expected failure. It replaces the tests of those two special cases.
