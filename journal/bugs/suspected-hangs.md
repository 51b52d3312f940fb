# Three suspected hangs (not reproduced)

- **Found by** the model-written report `journal`, which took them from earlier entries.

| suspicion | result |
|---|---|
| The repair of a chain of 20,000 links never ends. | `ChainBenchmark DIRECTORY 20000` ended, with a repair of 29.5 s. That is one run, on 4 cores that also ran tests. |
| Closing Ratis hangs. | `RatisShutdownTest` forces the one lock order that is known. The failed run left no stack, and no other order was searched for. |
| A field has an unexpected version after the commit. | The shard refuses that compensation and names the field, and the repair does not end (`CutoverTest.unexpectedVersionBlocksTheRepairAndTheKey`). That test supplies a wrong feed. No use or fault is known that produces one. |
