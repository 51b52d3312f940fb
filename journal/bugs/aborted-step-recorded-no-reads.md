# An aborted step recorded no reads

- **Found by** the model-written report `clients`: a callee timed out, or threw `UNAVAILABLE` in a keyed command, because of a forged value. Its caller's fallback write survived the repair.
- **Cause.** `CallRunner.abort` assumed that an abort reveals nothing that the step has read.
- **Fix.** `abortStep` records the observations outside the call's journal, and responds once they are durable. It covers every abort whose cause can be the step's own work:
  both step timeouts, `UNAVAILABLE` from the handler, and exhausted ids. The callee's message now reaches the caller.
- **The other aborts** (admission, the log, confirmations, the store, a closed session) are faults that the request could also have met without the forgery. In a child request no caller learns of an abort.
- **Left open.** A step that stops its process, or blocks the event loop until the lease ends, leaves no record. Its caller sees an outage, as do the callers of all other keys of that process, whose
  steps read nothing. So not even a commit before each read's use would trace all that it causes. `untaint node` runs handlers on the event loop, so this is what a long computation does there.
  `FailedStepTest.stepThatBlocksItsProcessBeyondTheLeaseRecordsItsReads` shows it.
- **Cost.** One record and one commit per such abort.
- **Test.** `FailedStepTest`. The simulator's invariants know these records.
