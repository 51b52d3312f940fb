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

## A resumed import

**Symptom.** A batch failed at its last line. Clients added 5 to each of the 200 keys that it had set, and the resumed import set all of them back.

**First fix,** replaced [below](#the-replacement). An import has an id, and each of its commands an idempotency key: that id, the batch's first line, and a digest of the key's fields. So the journal of keyed commands makes it run once, across restarts and splits.
A deliberate second import has another id, which answers the objection above. The command refuses an id that is older than 23 hours, since the keys last for 24.

| rejected | why |
|---|---|
| Skip a field whose version is newer than the first attempt | It would also skip one that the import had not reached, and a deleted field has no version. |
| Refuse to change a field that exists | The import would read, and so be tainted. A deleted field would return. |
| Find the id in the audit log | A first attempt that never got there would take the id of an earlier import, and skip its keys. |

**Cost.** An import takes about 1.6 times as long: 100,000 new keys took 7.1, 5.8, 7.0 and 8.3 s with an id, and 3.9, 3.6, 5.0 and 4.9 s without, alternately on four shared cores.
Each key adds about 100 bytes to the log, and about 200 to its store for 24 hours.

**What remains.** A caller of the API without `import_id` makes a new import with each attempt.

A model-run tester then showed that the fix is incomplete. An idempotency key has its batch's first line, and batches are cut by bytes. So a correction that lengthens a line moves others into the next batch, where they are set again:
345 of 600 deposits were lost. Another `--from-line` than the printed one does the same. And a third attempt that takes a correction back is skipped as a repetition of the first, which leaves the second's value.

| idea | obstacle |
|---|---|
| Leave the first line out of the key | A file that sets a key to A, B and A in three batches would end with B. |
| Use each line's own number | Deleting the bad line, the most common correction, would shift all later ones. |
| Number the occurrences of equal lines | Right, but the command must then parse all earlier lines and keep a digest of each. It also skips a correction that is taken back. |

The same tester found that a resumed import repeated its failure for 24 hours, although the operator had raised `max_value_bytes`: the failed step was recorded under the idempotency key.
Such a step has written nothing, so the next attempt now replaces it, as after `UNAVAILABLE`. `StateCommandTest.resumedImportRunsAFailedKeyAgain` shows it.
The error of an import that a repair had undone also suggested resuming it.

## The replacement

**Cause.** All three faults had one root: an idempotency key says whether a command has *ever* run, but a resumption must know what the import has *last* set. Any identity of a line, however it is numbered, fails for 1, 2, 1.

**Fix.** All commands of an import on one key are runs of one idempotency key. A run's recorded output has a digest of each name and value that it has set.
The next command reads those outputs, newest first, and sets only the fields that differ. So batches, line numbers and a line's other fields no longer matter. A failed run has no such output, and needs no rule of its own.
An undone run gives 410, and the command then advises a new import.

A shard cannot tell the A of a repeated file [A, B] from that of an edited file [A]: it must skip the first and set the second. So a resumed command indexes the whole file first, and sends only each field's last value.
If it fails, it names a line no later than the first from which it has dropped a field, since the operator may delete the line that superseded it.

| rejected | why |
|---|---|
| Never set a field that a client has written since the import did | It needs no second pass. But a repeated [A, B] shows A for a while, and a deposit in between then keeps B out. |
| Keep the index in memory | A file of 100 million keys would need gigabytes, and only when it is resumed. |
| One cumulative output per key | A key of many lines would write quadratic bytes, and a failed run would hide it. |

**Cost.** 16 more bytes per field in the log, and for 24 hours in the store. A batch waits up to 300 ms for the store if the previous one has set one of its keys. A resumption reads its file twice, and needs temporary disk.
A caller of the API that starts again from its first batch must drop superseded fields itself.

**Tests.** `ImportTicketsTest`, `AdminGateTest.importOutdatesOnlyImportsThatCouldRevertIt`, and the resumptions in `StateCommandTest`.
`ResumedImportPropertyTest` edits, interrupts and resumes 24 random files under clients' writes, with other batches each time.
