# A call under a backdated request id escapes a selector (open)

- **Found by** a model, from reading.
- **Symptom:** A shard runs a command whose id is 11 minutes old. A selector whose `from` is later omits that command. It takes a compromised service to send such an id.
- **Cause:** Selectors match the time in the id, which the caller supplies.
- **Tests:** `RequestIdCheckTest.recordsNoWriteUnderAnIdFromLongBeforeTheCall`, expected to fail. `OldRequestIdTest` has the honest case.

| attempt | result |
|---|---|
| A shard refuses an id that is older than 60 s. | The backdated call is refused. An honest child with a delay of 120 s does not run. |
| A selector also matches the time of a step. | That child is undone, although it was sent before `from`. |

**No complete fix exists.** The one difference between the two is that an honest request has a record from the time of its id. A selector could look for that, but a compromised service has two ways around it:

- It uses an id from before the retention. The sender's record of an honest child with such a delay has expired too.
- It makes its call under the id of a real, earlier request that still sleeps or waits in its own shard. Every other node then sees what the honest continuation would show, with another input.

The same service can also name any principal, which escapes a selector whatever its times. A key's history shows the call, and a repair can name its id if that is within the retention.
