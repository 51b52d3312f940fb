# An exclusion missed a child that was resubmitted on its own

Found by a model-written test of the fixes.

**Symptom.** An order was resubmitted, and later its new child alone. A selector that excluded the original order marked that child, which was then undone
for good. With an earlier `from`, the selection counted 3 requests and the plan marked 1.

**Cause.** `SelectorResolver` collected the descendants of excluded requests before it found their replacements, and looked for those only among the matches.
The resubmitted order also seemed to replace nothing excluded, because the step that sends the child has the order's id and the child's `Rerun`.

**Fix.** Replacements are searched among the ancestors too, and recognized by their root call. Their descendants are excluded, until nothing is added.

**Cost.** If an exclusion covers an undone request and it has replacements, the candidates are looked up at least once more.

**Test.** `ContainAndResubmitTest.excludesAChildThatWasResubmittedAloneWithTheOriginalOfItsSender`.
