# Child requests: exactly once, with bounded markers

A child request is delivered until it has ended, and its first step is the marker that rejects a second delivery. The
problem is when a marker may be deleted. A duplicate can be delayed for any time, and a child can be due in a month.
These options were compared by reasoning; only the last was built.

| option | verdict |
|---|---|
| Markers expire after a fixed time. | A receiver that is paused for longer runs a child twice. |
| A sequence number per sender and receiver, delivered in order. | A delayed or slow child blocks all later ones. Numbering at delivery instead needs a durable record per delivery. |
| The sender tells the receiver to forget each marker. | One more message, and a duplicate that arrives after it runs again. |
| A watermark on the ids. | One child with a delay of a month pins all later markers for a month. |
| **A watermark on the due time (id time + delay), per sender and receiver.** | It rides on each delivery. A delayed child holds nothing back. |

The watermark is the earliest due time whose completion is not durable at the sender, and never above the **id floor**.
The floor is easy to miss. A running step may have drawn a child's id and not yet committed, so the floor is the id clock
at the start of the oldest running step. It is also capped by the durable id reservation, which covers a restart.
Without it, the receiver would reject a child that it never ran, and the sender would redeliver it for ever.

The receiver saves a watermark only in the record that deletes markers, once a second, so a crash keeps one or the other.

## Decisions

- The receiver answers when the child has **ended**, not when it has started. "Pending" then includes running, the sender
  records the outcome, and the window of 512 deliveries per receiver also bounds running children.
- A child that fails before its first step is recorded (no lease, a long fence, an unreadable store) gets no answer, and
  is delivered again after 2 s. The price: a handler whose first step always hangs is retried for ever, and holds its
  key for 10 s each time. Recording that as a failure would lose a child whenever its process is paused in mid-step.
- A child for an unknown handler fails, and is counted. Retrying would keep it pending for ever.
- A repair's feed lists no pending sends. After the activation the shard looks all of them up, 1,024 per message, and
  the receiver looks up those in transit like any call of an older epoch.
- The outbox is in memory, with its inputs. At 128 MiB the shard refuses commands, which limits it to about 400,000
  delayed children. Paging them in from the store is not built.

## Measurement

12,000 requests/s of nine sends each were offered to one shard for 24 s, on a busy 32-core machine. It acknowledged
3,200-4,100 a second, so 29,000-37,000 children/s ran on two receivers. It refused the rest. Pending sends stayed between
18,000 and 33,000, and were 0 three seconds after the load ended.
