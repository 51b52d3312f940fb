# Three suspected hangs

- **Found by** the model-written report `journal`, which took them from earlier entries.

| suspicion | result |
|---|---|
| The repair of a chain of 20,000 links never ends. | `ChainBenchmark DIRECTORY 20000` ended, with a repair of 29.5 s. That is one run, on 4 cores that also ran tests. |
| Closing Ratis hangs. | [Reproduced later](failed-log-write-hangs-replica.md), with disk faults. Seeds 1 to 300 of `RejoinTest.randomFaultsLoseNothing` pass, 8 at a time on 3 shared cores. The longest of their 5,136 closes took 1.4 s, so none reached a thread dump at 4.5 s, or the interrupt at 5 s. |
| A field has an unexpected version after the commit. | The shard refuses that compensation and names the field, and the repair does not end (`CutoverTest.unexpectedVersionBlocksTheRepairAndTheKey`). That test supplies a wrong feed. No use or fault within the fault model produces one: see below. |

## Why a field has the expected version

The feed expects the position of the field's last write or compensation before the fenced round's end. The shard has that version unless one of these fails:

| condition | why it holds |
|---|---|
| The round has each write from before the fence. | A shard reports its position once no command step runs, and the round starts when the history has it. A closed stream counts only after its lease has ended. |
| No write lies between the fence and the compensation. | Only a directive lifts the fence, and a restarted shard serves nothing without one. After the activation, a key is compensated before its first step. |
| No compensation is sent again after it was applied. | A new feed follows a new opening of the stream, so the history has all that the shard applied. |
| The store agrees with the history. | It gets only durable records, and a move or a split keeps their positions. |

The simulator used to see a mismatch only if the repair never ended, and a later crash could replace the feed. `ExactlyOnceInvariant` now fails on any report of one.
A compromised service can still cause one in its own stream, with false steps.

