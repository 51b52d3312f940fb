# Two honest requests skip each other after two incidents

**Found by** a model-written test of the fixes. It was a regression of the fix in `reader-resubmitted-before-writer.md`.

**How it showed.** A deposit was restored, and read a withdrawal that had read the original deposit. A second repair undid both. Each resubmission then skipped both as `dependency_skipped`.

**Cause.** The withdrawal waited for the deposit's replacement, which waited for the withdrawal. Dependencies on earlier repairs were assumed to form no cycle.

**Fix.** A reader does not wait for an undone replacement that depends on such a reader (`ResubmissionPlan.isRequired`). Both then run in the order of their last runs.
A replacement that is marked, or has failed, still counts as missing.

**Cost.** In such a cycle the reader runs before the write that it first read, as in the last release. It also does so if a repair between the two has undone the replacement and
has not been resubmitted, because the plan does not know what the members of earlier repairs read.

**Test.** `ResubmissionCasesTest.runsAReaderWhoseWriteTheReplacementOfItsWriterHasRead`.
