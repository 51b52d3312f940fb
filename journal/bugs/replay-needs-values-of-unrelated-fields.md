# A repair needed memory for the values that earlier replays had given to any field of its keys

**Found by** a model-run tester, on real processes.

**Symptom.** After replays that had rewritten a field with values of 900 KB, a containment of 240 small requests on the same keys needed over 512 MiB. It never read that field.

**Cause.** A key's revised calls are loaded together, and each put its steps into the nodes of all its fields. A node holds its step's value and the recorded ones, and cannot spill.

**Fix.** A field without a state keeps those accesses encoded, in an arena that spills (`DeferredAccesses`). They become nodes, in the same order, when the field gets its state:
for a change, for a read from before that replay, or for such a `get_all`. Until a fold starts, a state with only those nodes answers every question as no state does, so no caller changed.

**Cost.** A field that is needed reads the records of those steps a second time. Each access takes 20 bytes of heap, and its value is in the arenas twice.

**What is left.** A field that the repair reads or changes still has all those values on the heap. That needs a `Value.Bytes` that refers to a record or to the arena, which was not tried.
Each revised call of a key is still decoded, and keeps about 220 bytes.

**Test.** `ReplayMemoryTest.spillsTheValuesOfEarlierReplaysInFieldsThatItDoesNotNeed`, which is refused for its budget without the fix.
A planted violation, in which a `get_all` ignores the deferred fields, escaped `ReplayPropertyTest`, so `scanSeesAFieldThatOnlyAnEarlierReplayHasWritten` covers that.
