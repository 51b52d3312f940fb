# A keyed command that ran anew after a restore paid again

**Found by** a model-written test. The original had finished the command. A repair in the restored cluster aborted it, and the client repeated its key.

**Cause.** The new run has an id that the backup lacks, so its effects were no possible duplicates.

**Fix.** A command whose aborted run is in the backup gets that run's time as the original's. Each step sets it, so that a resumed command has it too.

**Test.** `ForkTest.newRunHasADuplicateOnlyIfTheBackupHasTheAbortedRun` has the rule. Only the script of the find has run it on processes.

**Cost.** Such a run waits for a decision even if the original never finished it, however late the client repeats it.
