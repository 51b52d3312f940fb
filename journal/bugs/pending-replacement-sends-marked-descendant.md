# A pending replacement sends a marked descendant again

- **Found by** a model-written test on real processes. **Open.**
- **Symptom.** A repair undoes a command, its delayed child and a grandchild, and is resubmitted. While the new child waits, a second repair marks only the old grandchild. The new child then sends it again, and it runs.
  Repeating the second repair afterwards undoes it.
- **Cause.** The new grandchild is sent in the second repair's epoch, so neither the tracer nor a lookup tests it against that selector. `descendant_marked` is decided only before the root runs.
- **Test.** `MarkedChildResubmissionTest.pendingReplacementDoesNotSendAMarkedDescendantAgain` is an expected failure.
