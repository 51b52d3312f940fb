# A removed process could be activated or drained

**Found by** a model-written test on real processes.

**Symptom.** `activate` and `drain` succeeded for a removed process, which running nodes still refused. Once active, it let the service's last real process be drained.

**Cause.** The coordinator accepted any change of state, although a removal is final in the transport.

**Fix.** Both get 409 and change nothing. A repeated removal through the admin API still succeeds.

**Cost.** A component of `SetMemberState` in schema version 7, so that an earlier release's log replays to the same state. A repeated `drain --remove` fails with that 409.

**Test.** `AddedNodesTest.removedProcessCannotBeActivatedOrDrained`.
