# An abandoned import overwrote acknowledged writes

**Found by** a model-written test on real processes.

**Symptom.** A log node paused in the middle of a batch. The command repeated the batch on another node and exited, and clients deposited.
The first node then sent the rest of its batch, and the balances fell back. An import also ignored `Untaint-Audit-Sequence`.

**Cause.** Nothing ordered two attempts of one batch at a shard, and the import had an audit entry without the checks of other changes.

**Fix.** A call first takes a ticket from each of its shards. Only then does it check its client and its sequence. A shard refuses a key that a later ticket has written.
So an attempt that pauses before its checks fails them, and one that pauses after them has the older ticket. A second run of the command has another call id, so the digest of its lines also outdates the first.
Tickets are in memory, end with the session, and expire after 30 s without use.

| rejected | why |
|---|---|
| Check the client before each request | The node can pause between the check and the send. |
| A deadline in each request | The repetition would have to wait for it, on another clock. |
| The highest audit sequence of a shard as a fence | Concurrent importers would fail each other, and it would have to be durable. |
| An idempotency key per line | It stores an entry per key, and a deliberate second import of a file would do nothing. |

**Cost.** One more round trip to each shard per batch, and one read of the sequence. If two calls set one key at once, the earlier can get 503.

**Open.** A resumed import, or a batch that is repeated after a failure, sets its keys again, over what clients have written since the first attempt.

**Tests.** `ImportTicketsTest`, and `AdminGateTest.importOutdatesOnlyImportsThatCouldRevertIt`.
