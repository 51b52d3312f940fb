# A containment's dependency check disagreed with the trace

**Found by** two model-written tests on real processes.

| symptom | cause | fix |
|---|---|---|
| An effect was executed, and tainted later. Its request had read an unfinished request's field after a tainted request had set an equal value, or one with the same result of an `at_least`. | The search stopped at every put, but a trace skips a member's. | The search now follows the trace. The group checks each put at which it has stopped, and continues after a member's. |
| The same, for a request that only added to the field. | An `add` is tainted after a lost operation, or if the clean value is no number. | It counts as a read after an operation, and after a put over bytes, a compensation or a member's write. |
| An effect waited although its request had only applied an operation. | An operation counted as a read. | It does not, and the search continues after it. |

**Rejected, by reasoning.** Passing only equal puts misses the `at_least`. Passing all puts exceeds the limits on a hot field. Tainting all readers of a member's put holds effects even if no request is unfinished.

**Cost.** A lookup waits until the tracers are idle, and reads the previous write of each put of a number. After n consecutive puts of members, it may pass up to n honest ones. None of that was measured.

**Tests.** In `DependencyCheckTest`: `effectWaitsIf*`, `addDependsOn*` and `operationIsNoReadButPassesTheDependencyOn`.
