# A reader ran without a restored write that a second repair had undone

Found by a model's reading of the code, and confirmed by the test.

**Symptom.** A first repair undid a credit, which its resubmission restored. A second repair undid the new credit and a payout that had read the first one.
The payout ran again without the credit, did nothing, and was `completed`.

**Cause.** A reader does not wait for a replacement that needs the reader's own write, since [neither could ever run](resubmitted-requests-skip-each-other.md).
That exception applied as soon as the replacement needed the write of any waiting reader, also an unrelated one.

**Fix.** The replacement must be on a cycle of such needs. That includes an undone descendant of a surviving replacement, whose original each group lists for the plan (`DetachedDescendant`).

**Cost.** The payout is `dependency_skipped` at first, and runs when the resubmission is repeated.

**Test.** `ResubmissionCasesTest.waitsForAReplacementThatHasReadOnlyTheWriteOfAnotherReader`, with the credit in the root, a child and a grandchild.
