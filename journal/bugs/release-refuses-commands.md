# A release of held effects refused every command of its shard

**Found by** a model-run tester.

**Symptom.** A replay held 60,000 new effects on one shard, and was applied with `release_held`. For 33 s every command of that shard got 429, also those that emit nothing.

**Cause.** A shard refuses commands once they have produced 20,000 more effects than a working receiver has completed. A release went through the same call as an emit, so it counted as such production.
Refusing commands cannot slow down a release.

The same mistake was in released children, in reconcilers' children, and in whatever those send and emit on other shards, which then also throttled the sender. The effects of a lifted containment and those that a new owner
recovers refused nothing, but were first in their queue, so each live effect waited for all of them.

**Fix.** An entry that no current command paces is **bulk** (`DispatchQueue`): one that was released, held by a containment or a restore, or an effect that is overdue at a recovery, and all that such a child request causes.
At first, recovered child requests were bulk too. A model-run tester showed that later ones then overtook them after an ordinary restart: 103 of 700 keys kept the older address. They keep their position again, so after
a restart live children wait for the rest of a release.
Deliveries and calls carry that flag.
Bulk entries have a second queue per effect type or receiver, which spills like the first, and are no backlog. While both queues are due, every eighth attempt or delivery is bulk.

A reconciler's children are no backlog either, but stay in the live queue, so that a later child cannot overtake a booking.

| option | verdict |
|---|---|
| Pace the release by the backlog | `done` would wait for the receiver, which can be down for days. |
| Do not count released entries, in one queue | No command is refused, but an honest email waits for 60,000 others. |
| Alternate between the queues | Emitters that use over half of the receiver would still reach the bound. |
| Count only entries whose client's request is recent | It needs no flag, but a slow second stage of a pipeline would lose its backpressure. |

**Cost.** One byte per call and per delivery. A release takes up to eight times as long while live effects saturate its receiver. No stored format changes.

**What is left.** When live commands alone outrun a receiver, the shard still refuses all commands, since it cannot know beforehand which of them emit.

**Test.** `BulkBacklogTest`.
