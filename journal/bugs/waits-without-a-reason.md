# Waits without limit did not all say what they waited for

**Found by** a model's reading of the documented limits. Each wait protects a promise, so a timeout is no fix. The rule is that each one names its cause and has a way out.

| wait | what it said | the way out | change |
|---|---|---|---|
| A committed repair, for a shard | `blocked_on` has `s0-0 (down)` | Start or join any process of the service. | none |
| A committed repair, for removed code | `blocked_on` has the shard and the operation | Deploy it again. Skipping it would leave a forged value. | none |
| All effects, for a containment's trace | a warning with the reason | a later `from`, or the lift | none |
| An effect, for an unfinished command | a warning with the oldest ones | `untaint abort` | none |
| **An effect, behind a chain of short commands** | nothing | a pause of that traffic, or the lift | The warning lists them. |
| **A split, for a long call** | "running calls on the keys that move" | `cluster cancel-change` | It names the shard, whose owner logs the handlers and requests. |
| History, for a forgotten containment | a warning with its time | a repair, or the lift | none |

**Cause.** The warning listed only unfinished commands older than 5 s, and each link of a chain is younger. A group now also reports whether the waiting request itself is that old.
[No design can release it safely](released-effect-tainted-later.md) while the chain goes on.

**Cost.** One more flag in a group's report. `cancel-change` is still refused during an attempt, which lasts at most 4 s.

**Tests.** `HeldWorkTest.statusNamesTheShortCommandsOfAChainThatHoldsAnEffect`, `GrowthTest.splitBehindALongCallNamesItsShardAndCanBeCancelled`.
