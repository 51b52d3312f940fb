# Unknown outcomes of effects

Three model-written finds had one cause: the pairing treated an attempted effect as executed. The rule now is that an effect without a recorded success keeps an open row, whatever it is paired with.

| question | options | choice |
|---|---|---|
| Where is the outcome on a row? | A new status; an event in its version; a separate attribute. | An attribute. A status would hide whether the effect is `changed`. An event would change the version under the sign-off that records it, and the versions that earlier sign-offs store. |
| Who records it? | The metadata group, with the sign-off; the shard. | The shard, first. Only it knows of a running attempt, and can hold the emit and run the reconciler atomically. The sign-off follows, so a failure leaves the call repeatable. |
| May a sign-off omit it? | Default to executed; refuse. | Refuse. A bulk sign-off of `changed` rows would otherwise drop payments that were never made. |
| Where does the held emit go? | The effect's own id; a new id on the newest worklist; a new id on the same one. | The last. The receiver may know the old id with the old payload. The row starts with an event, so a repeated sign-off by category cannot discard it. |

A `changed` effect that `76ec455c` has left in the outbox is still attempted: its row and its reconciler have already counted it as executed.
