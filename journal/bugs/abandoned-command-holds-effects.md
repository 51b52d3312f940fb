# An abandoned command holds clean effects during a containment

**Found by** a model-written test on real processes. The dependency check introduced it. It is open.

**Symptom.** A client does not repeat an interrupted command with an idempotency key. During any containment in the next 24 hours, the effects of its dependents wait. If they are too many to find, all effects wait.

**Cause.** The command can still resume and read a forged value, which taints its dependents.

**Why its dependents must wait.** Take two runs that are equal until an effect is due. In one the client never returns. In the other it repeats the key later, and the command reads a forged value.
A shard cannot tell them apart. So if it executes the effect in the first, it must in the second either execute a tainted effect, or refuse to resume an honest command within the key's lifetime. Each breaks a guarantee.

**Unrelated effects** need not wait. A backward search from the effect's request, down to the oldest unfinished request, could clear those with few sources when the forward search exceeds its limits. It needs new messages, and has not been attempted.

**Tests.** `DependencyCheckTest.effectIsExecutedAlthoughAClientHasAbandonedAKeyedCommand` and `unrelatedEffectIsExecutedWhileARunningRequestHasTooManyDependents` are expected failures.

**A compromised service** can exceed the same limits by reporting requests that never end. Ignoring such a report would release tainted effects when an honest shard has that many.
`effectIsExecutedWhileAnotherServiceReportsFalseRunningRequests` is an expected failure. Two attempts made it pass in the simulator, and were reverted:

| attempt | result |
|---|---|
| Ignore a report with over 16,384 ids | One id still held an unrelated effect: that of the service's own ended request, which had sent 16,385 children. |
| Also hold only the known dependents when the search exceeds a limit | An effect was executed that depended on an honest running request with that many children. |

No check of the report can help, since the service can really keep such a request running. Only the backward search could clear the unrelated effects.
