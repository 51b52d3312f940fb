# The repair protocol: where it differs from the first design

The first design had six phases, a durable fence record, compensations saved in the groups' logs, and shards that a
new owner could take over while the old one still held a lease. Working through the failures of each showed that some
of that state need not exist. These decisions were made by reasoning, before any measurement. The simulator and the
black-box checker are the evidence that they hold.

| first design | built | reason |
|---|---|---|
| Tracers follow the log continuously, and a fence starts when they are "nearly caught up". | Rounds with fixed end offsets, each run to exact termination. The fence is one more round. | "Nearly caught up" cannot be seen from counts. A chain 20,000 links deep has one member in transit at all times, so it looks caught up for 10 s, and a fence would hold commands that long. With live traffic the counts of all groups never agree either. A round's duration predicts the next one's. |
| A group logs that it is fenced, then logs what changed, then the coordinator commits. | Two-phase commit with presumed abort: one record per group, one commit record, no abort record at the coordinator. | Holding commands is always safe, so it needs no record. A new leader without a prepare record may release, because a run belongs to one term and can never be prepared by another. |
| Groups save the compensations in their logs. | Groups save only the members. Shards append the values that they applied. | Compensations are a function of members and history, and a new leader has to be able to compute them anyway. With the applied values in the stream, a rebuild, the base state and the report need no service code and no repair state. |
| After a failover, tracers resume from the saved members. | Before the commit, any change of leader starts a new run. | Members depend on the order of tracing when writes cancel out. A new leader may not find again what its predecessor sent to some peers, so the groups would disagree. Logging each member before sending it costs a commit per link of a chain. The price is one more trace. |
| Opening a stream fences the old owner at once, and rounds track superseded owners' leases. | A stream is granted only when the old lease has ended. | The new owner could not answer before then anyway. No superseded owner can then hold a lease, and a second process started by mistake cannot displace a live one. |
| A shard that misses a round's deadline is closed. | The attempt is aborted, with a doubling timeout. Only a stream without a lease, or one that ignores the repair for 5 s, is closed. | Closing fails the shard's running commands, and cuts child requests short. On an overloaded machine that would turn slowness into errors. |
| The next repair may start once the last has committed. | It starts once the last is done. | A shard then has at most one feed, and a fold never meets a half-swept repair. The price: a dead shard with compensations also blocks the queue, which shows as `blocked`. |
| A fold starts at the base state or the last clean `set`. | Each write records the value before it. | A counter with 30 days of adds would be folded from its start. The price is the old value's bytes in each overwrite. |
| A leader lease, or a separate renewal. | A heartbeat is an empty append, and its commit is the lease. | It needs no assumption about Raft's timing, and the same entry reserves id times. 1,800 shards add 7,200 tiny commands a second over all groups. |
| Ids and selectors use each machine's clock. | Cluster time: the median of the metadata nodes' clocks. | `to` defaults to now. A shard whose clock is a minute ahead would hide its last minute of forged requests. |

## A wrong first guess

The first idea for key growth, a virtual partition per stream with several per process, was dropped: the public history
promises one position order and one activation per shard.

## Rounds that never converge

The first version fenced after at most 12 staging rounds, and started counting again after each abort. The simulator,
with 1,800 shards and one crash or pause a second, did not commit in 40 s: every round waited about 2 s for the lease of
a shard that had just died. The bound is now 8 s of rounds in all, and an abort does not reset it.

## Runs that never finish

Each new run counted as progress, so a repair whose leaders changed every second never showed `blocked`. Counting only what goes beyond
the furthest earlier run would show `blocked` for the whole second trace after one ordinary failover. So activity stops counting once one
group's leader has changed twice, until all leaders have lasted for 5 s. A replica keeps this record across its terms as the coordinator.
