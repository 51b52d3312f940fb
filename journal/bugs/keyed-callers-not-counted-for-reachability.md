# One cut-off caller moves a shard whose other callers send keyed commands

**Found by** a model-written test of the fixes.

**Symptom.** Three processes called a shard in commands with an `Idempotency-Key`. A firewall cut off one of them, and the owner gave up the shard.

**Cause.** A regression of [the fix for unreachable owners](unreachable-owner-keeps-shard.md): only `Invoke` and `Forward` counted as calls that reach the owner.

**Fix.** Resumable calls, their polls, child requests and redirected calls count too (`ReachabilityMonitor.isCall`).

**Cost.** None known.

**Test.** `FailoverTest.countsCallersOfKeyedCommandsAndChildRequests`.
