# One set of formats for the fixes after 0.3.0

**Problem.** Several groups of fixes need new records, messages and store entries at the same time. Each set of format versions that is released must open for good, so each further set costs an archive and its tests.

**Decision.** The protocol goes from 10 to 11, and the schema from 11 to 12, once, before any fix. Everything else is an addition: a new tag, a new flag of `StepDetails`, a new store table, or a new component of an evolvable record.
Each group of fixes got its own range of tags in advance, which is why the numbers have gaps.

| option | why not |
|---|---|
| Keep protocol 10, and roll the upgrade | A replay's engines must agree on correspondence, and an old shard would attempt a `changed` effect again. |
| Store layout 5 | Every shard would rebuild its store at the upgrade. New tables need no rebuild, since no old record creates their entries. |

**Cost.** The upgrade needs a stop of all nodes, and there is no way back.

**Test.** `StoredReplaysTest` opens data that `76ec455c` wrote, with an open plan, held work and a finished replay.

**Later.** The speed work raised the protocol to 12, for the engines' new messages, `Invoke`, `Deliver` and `ImportKeys`. It raised the schema to 13, since an older replica would read a failed engine's void revisions.

The fixes of readiness, of process ids and of losses raised the protocol to 13 and the schema to 14. An older replica cannot apply `EvictMembers`, and would skip the new components of `FinishResumption`.
