# A containment released an effect that was tainted later

**Found by** the model-written reports `leads` and `growth`.

**Symptom.** An effect was executed during a containment, and the repair then listed it as irreversible.

**Causes and fixes.**

- A callee outlived a caller in another log group, whose failure was ignored. Only the root's group was searched for such a failure. Now each reply says
  whether its subtree may have an orphan, and the root's step records that.
- The shards of a retired service were not asked whether their children had ended. Now they are, so a retired service must have its one process.

**Cost.** One component in `Reply`, and one flag in a step.

**Still open.** A request reads the write of another that still runs, and that later reads a forged value. Two designs were considered, and neither was built.
Waiting for the writers of all that a request has read must be transitive, since an ended writer may itself have read from a running one, and on a hot field that walk
reaches back through the whole retention. Waiting for all running requests never ends under load. What remains is a forward trace that marks the running requests, repeated for each
batch of effects. One interrupted command with an idempotency key could then hold most effects for 24 hours.

`growth` also saw one release where members' adds cancelled out in the containment's trace but not in the repair's. That was not reproduced.

**Tests.** `HeldWorkTest.effectIsHeldWhile*`. `effectIsHeldWhileARequestRunsWhoseWriteItsRequestHasRead` is an expected failure.
