# One child request made its service fail without end

- **Found by** the model-written reports `stress` and `journal`, and a script after a public bug report of another project.
- **Causes.** A step's size counted the names in sends and emits in characters, and a failed step's record held any input, so an append could exceed the log's limit.
  A step that exhausted the heap, blocked the event loop or always timed out left no trace, so its sender delivered it again.
- **Fix.** Sizes count UTF-8, and an input is at most 32 MiB. `CrashLoopGuard` records the start and the end of each step that an earlier owner may have begun. One that was open at a crash
  then runs alone among those. After 4 recorded crashes, or 2 minutes of timeouts, the child is interrupted and listed.
- **An attempt that failed.** A limit of 6 timeouts alone stopped steps that are slow only at times, in 2 of 3,000 seeds of the simulator.
- **Not chosen.** Without `ExitOnOutOfMemoryError`, a process could go on after a library had lost a thread, and a blocked event loop would still loop. A count at the sender is lost if it shares the process.
- **Cost.** A new record, `StepAttempted`, and a table. For 5 minutes after a change of owner, the first step of each call of an older child request takes one more commit, and two small records.
  A harmful child still ends 5 processes.
- **Test.** `ChildRequestsTest`: `childThatEndsEachProcessIsStoppedAndNoOther`, `childWhoseStepAlwaysTimesOutIsStoppedAndRecordsItsReads`; `StepLimitsTest`.
