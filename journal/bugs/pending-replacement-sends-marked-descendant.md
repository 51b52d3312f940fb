# A pending replacement sent a marked descendant again

- **Found by** a model-written test on real processes.
- **Symptom.** A repair undid a command, its delayed child and a grandchild, and was resubmitted. While the new child waited, a second repair marked only the old grandchild. The new child then sent it again, and it ran.
- **Cause.** The new grandchild was sent in the second repair's epoch, so neither the tracer nor a lookup tested it against that selector. `descendant_marked` is decided only before the root runs.
- **Fix.** If another repair has followed the resubmitted one, the receiver looks up each descendant before its first step. It drops one that matches a repair that followed the root's resubmission, and the sender lists it as `interrupted`.
- **Cost.** One round trip to the log group for each such descendant. Not measured.
- **Open.** The check ends when the marking repair's closure expires, after the retention and at least one hour. With an earlier `to`, it misses a root that was resubmitted in the last second before the cutover.
  The marked descendant then runs. No fix was attempted. `descendantIsDroppedIfItsSenderWaitsForLongerThanTheRetention` and `repairWithAnEarlierEndDropsADescendantWithinOneSecondOfTheResubmission` are expected to fail.
- **Test.** `MarkedChildResubmissionTest.descendantOfAPendingReplacementIsDroppedIfItsOriginalIsMarked`.
