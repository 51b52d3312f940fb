# A restore is a fork

**Problem.** The original may run until `release-effects`. The first design assumed that it stopped at the restore, and that it only executed pending effects. Model-written tests showed six consequences:
shared effect ids, one payout under two ids, an executed effect reported as `cancelled`, invalid causes, uncounted held effects, and blocked keys.

**Rule.** A `Fork` in the policy has two times: the end of the backup's ids, and the release. No other clock is used.

| work | the original may have | so |
|---|---|---|
| an effect in the backup | executed it under the same id, or [under another](bugs/restored-effect-repeats-its-released-copy.md) | It waits for a decision, unless the backup has an attempt or it is due after the release. A repair calls it `unknown` if it is due before the release, and always while that time is open. |
| an effect of a request that was pending | executed it under another id | It waits for an operator's decision. |
| a child or emit that any repair adds to a request from before the release | done it under another id | Its effects wait too, if it was due before the release. |
| the reconciler of an effect or request from before the release | run it too | [Its descendants' effects wait](bugs/restored-reconciler-child-pays-again.md), with delays counted from the backup. |
| any new effect | used the same id for another effect | Its id has the query bit until 10 s after the release. |
| a cause token | signed it in a later epoch, or for a lost effect | The epoch is lowered to the backup's. A lost effect's token gets 409. |

## Options for the second row

Only the last was built.

| option | verdict |
|---|---|
| Derive the ids of a child's effects from the child's id | An id carries the due time, the watermarks and the selectors' ranges. Grandchildren would need derived ids too, and existing backups would gain nothing. |
| Hold the pending children | The state needs them, and the effect follows when they run. |
| Hold what descendants emit before the release | A recurring job resumes late, and emits the original's instalments after the release. |
| Hold all descendants' effects for as long as the fork lasted | It holds effects that were due only after the original had stopped. |
| **Carry the original's earliest start time along the sends** | It is exact up to processing times. It is one more entry of the `Ancestry`, which each child and effect already stores, so no encoding changes. |

A decision needs no new record. `execute` appends the attempt record, and `discard` leaves a tombstone.

## Left

- A pending child that a repair drops before it runs again has no effect to list, although the original may have executed one. A test with two clusters showed that. It took 22 s on a busy machine, and is not in the build.
- A client that repeats a command which only the original has seen causes new effects. So can [the reconciler of work that ran only after the release](bugs/restored-reconciler-child-pays-again.md).
- A late recurring job that a repair removes and restores [can repeat the original's periods](bugs/restored-revert-pays-held-child-again.md#what-is-left).
- An effect whose attempts were failing at the backup [can repeat one that the original has released](bugs/restored-effect-repeats-its-released-copy.md#what-is-left).
- A pending child's external calls do not wait for the release.
- Two restores of one backup that both run at once can share effect ids. A cause from the first second after the backup is accepted.
- Behind 256 compensators of keys with pairings, a key's reconciler runs only at the key's next call, or after the release.
