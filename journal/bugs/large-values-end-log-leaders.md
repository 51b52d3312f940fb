# A replay of large values ended one log leader after another

**Found by** a model-written stress test, on real processes.

**Symptom.** The plan of a replay with 1,200 values of 500 KB ended each leader with 768 MiB of heap, also after a restart. So did a revert, and a containment after six large replays.
A replay of 5,000 calls with inputs of 50 KB was refused, though only 5 MB of it could not spill. So was the eleventh replay of the same 1,500 requests.

**Cause.** The engine checked its budget after a round, which it sized by a count. Within a round, each of up to 64 partitions compared its own bytes with the whole budget.
Calls that awaited a callee or an evaluation could not be encoded, and earlier revisions stayed on the heap. The values that a step had replaced, executors' results and messages were not counted.

**Fix.** See [the design](../memory-reservations.md). The first two scripts now end with a refusal that names the budget, since their fields' values exceed it. The other two end with `done` and the right sums.

**Cost.** An engine starts with 16 calls at the executors, and reaches its full window after four results. The values that steps have replaced now count, so a replay that used to exceed its budget unnoticed is refused.
The batches between engines have receipts, within protocol version 11.

**Tests.** `ReplayMemoryTest`. `ReplayPropertyTest` runs engines without a cache, so that every call is encoded after each message. `RepeatedCrashTest` and `CrashFilesTest` cover the limit on crashes.
