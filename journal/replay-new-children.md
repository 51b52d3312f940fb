# New children in a replay

**Problem.** The first replay delivered each child without an original after the commit, where it overwrote later honest writes. It must run when it is due in the corrected history,
and later repairs must find it, although no step record names it. [The manual](../docs/replay-engine.md#child-requests) describes the result.

## Decisions

| subject | chosen | rejected, and why |
|---|---|---|
| the id | A hash of 58 bits under a prefix that no live id has before 2058. | The sender's time and 22 hashed bits: 100 requests in a millisecond would collide once in 800 times. A query's flag: selectors refuse such ids, and the random time failed retention checks. |
| a selector's time range | It applies to the time of the child's send before the repair. | Matching only named ids would miss the new periods of a job that began before the range. |
| a pending child with another input | The new child keeps the id, and the closure has it as `DROPPED`. | As `UNSENT`, later repairs would ignore its steps. As `RESTORED`, a delivery in transit would run. |
| an aborted child | Its own root binds the replacement. | If the sender did, an expired sender would need a second mechanism, as it had before. |
| later repairs | One index term for the roots' revisions and the releases. | Reading all revisions of all earlier replays, at each plan and clearance. |
| ties of delayed children | The tie path of the send, [abbreviated](replay-engine-defects.md#ties-of-long-chains). | The whole path, whose total size is quadratic in a job's periods. |
| the cutover's timestamp | The fenced round raises its cut once, after all engines are idle. That adds a round trip to the fence. | The last staging round's cut would hold children that are due before the commit. |
| moved requests | Each report sums up the targets of its subtree. | Comparing each call by itself counts a key as lost that another call of the request keeps. |

## Wrong guesses

- A tracer's cutover first took its group's commit time as its timestamp. Shards' clocks can lead it, so the simulator found a child ordered after a cutover, although steps before that cutover had later timestamps.
  The coordinator now gives each commit a timestamp. Closures of earlier releases still use the commit time.
- That timestamp was first taken from the shards' last statuses. A shard can fail after later steps, so each append now carries its shard's timestamp too.
- A stop of a new child was taken as final. But the pending child that it replaces can start in a later window, and then has an original. The simulator found one that stopped at a pin for that reason.
  Such a start now repeats the passes from the first that has a stop at or after the child's due time.

## Checks

`ReplayPropertyTest` compares fields, emits, pending and held children, and moved requests with the serial oracle, with releases during the rounds. Its seeds 0 to 3,999 agreed.
The oracle cannot evaluate a time range for a derived id, so it is told which of them are marked. `ReplayChildCasesTest` checks that by itself.

## Left

- A chain of new children takes one task per link: 20,000 periods took 9 s in one process.
