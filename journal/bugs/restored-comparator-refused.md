# A comparator that a record's constructor restores was refused

**Found by** a model-written test of the fix for containers that lose their state.

**Symptom.** A record that copies its map into a `TreeMap` with a comparator had always read back whole. Its writes now got 422, and a replay removed its earlier requests.

**Cause.** The new check compared a container with an empty one of its declared type, and not with what reads back.

**Fix.** A container that fails that quick check needs a counterpart in the decoded value, with the same member name and state. Only such values are decoded once more.

**Tests.** `ContainerStateTest.acceptsWhatReadsBack`.
