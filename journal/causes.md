# Causes

A forged value went through a topic, and the consumer's credit survived the repair. The credit was a client's request, with no edge from the emitter.

## The edge

| option | result |
|---|---|
| The emitter as `parentId` of the consequence | Rejected on reading. About 40 places take a parent to mean a child request, which is delivered again, never fails by an outage, and has its sender's principal. |
| A synthetic step in the emitter's name, with a `send` | The tracer would need no change. But the store would put that send into the outbox, and a member would get a step after its activation. |
| The cause in the first record, and an index term by emitter | Chosen. The tracer adds consequences where it adds children. A group without any pays one index lookup per batch of members. |

## What a replay keeps

The rule is that a consequence stays only if its effect is `unchanged`. Shards pair effects after the engine has finished, so the engine cannot ask for that status.
Pairing by payload also lets a later request's emit justify an earlier consequence, which could be circular. The engine therefore uses the first rule of the pairing alone: the
same request makes the same emit, [before the consequence](bugs/consequence-of-unchanged-effect-missing.md). The serial oracle checks against the full pairing that this never keeps too much.

The effect's id cannot name the emit, because the corrected history has no id for an emit that an operator releases. A digest of the content can.

A lost cause is a stop, not an unsent child. That gives the listing, the resubmission and the revert without further code.

## Late arrivals

| option | result |
|---|---|
| Ask the emitter's shard for the effect's status | The token would need the key, and the consumer would depend on that shard. |
| Mark the emitter as changed | That refuses the messages of its unchanged effects. |
| Save the lost emit ids in the closure | Chosen. They travel and spill with the members, and the existing lookup finds them. It costs one broadcast and 16 bytes per changed effect, also where nobody uses causes. |

The first design put the emit's epoch into the token. A timer of 30 days would then have been refused whenever a repair had expired meanwhile. The token has the epoch
of the first attempt instead.

## Found by the simulator

Of the first 150 seeds with all kinds of repair, one failed: a failed consequence was reported as `request_failed`, although its cause had stopped it. `cause_changed` now
takes precedence.

Later seeds with `--causes` found two more faults.

- **Seeds 7011159 and 7020441.** The engine compared emits for each call, and the pairing does so for each request. If another call of the request made the emit in time, the effect was `unchanged`, but its
  consequences were removed or refused. Calls now announce the orders of their emits, and `EmitTable` compares those of the whole request. A call announces a new emit only if its request had an equal one.
- **Seeds 7008305 and 7002089** were faults of the oracle. If a request has several equal emits, a consequence may stop, and the oracle follows the report. It did so in every pass, although the engine had stopped the consequence
  only in a later pass, or for another reason. So its first pass was not the engine's. The first guess was that the engine lets a revoked consequence write, and the oracle was loosened for that. It is strict again.

`CauseTest` has a case of each.
