# The replay engine

## Problem

A replay must give the result of one serial pass over the corrected history. The records are spread over the log groups, the handlers over the services' processes, and one
key can have a million changed steps. [The manual](../docs/replay-engine.md) describes the result.

## Design

| option | verdict |
|---|---|
| One serial pass | It needs a round trip per step. The test's oracle works that way. |
| Run a step only when everything before it is final | A rerun can call any key, so no step is final before all earlier ones: serial again. |
| Shards keep the replay's state | It would have to survive their failovers, and a million reads would cross the network. |
| **An optimistic overlay on the leaders, with stateless executors** | Chosen. Every result is validated, so a guess, a lost task or a rollback costs only time. |

The second and third were not built.

- **No record format changes.** A caller's key in each record would cost every request. The request index finds the caller, and its handler names the callees.
- **All calls of a replayed request are bound and run on their records**, since only a handler names its callees. That costs about 10 executions per request of the benchmark.
- **Derived ids are hashes** of the sender and its position, so a repeated task gives the same id. See [new children](replay-new-children.md).
- **A child that is no longer sent is a tentative member**, since its sender can run again. Other joins are final, and wait for the end of a pass. A removal joins at once.
- **A request with missing records gets a pass of its own** in the first 32 passes: the effect of its stop on its callers is not known before it is removed.

## What the specification leaves open

| subject | decision |
|---|---|
| `get_all` | It observes the whole key, and each field that its step has written before. |
| a service's operation | An executor evaluates it on the corrected value. If it fails there, its step sees a difference; a removal is refused. |
| an `add` that overflows | It observes the field. It is predicted only where the field is folded. |
| size limits | They apply as in a live step. `max_fields_per_key` does not, since it would make each new field depend on the whole key. The limit on calls applies per subtree. |
| `sleep` | It returns at once. |
| parallel calls | Steps that inherit one timestamp are ordered depth-first, in program order. |
| `callOverHttp` | Its recorded reply is repeated if nothing before it in that call differs. Otherwise the request stops. |
| a withheld or deferred emit | Its request stops as `not_reproducible`, whichever call differs: a step without a handler may hold the emit, and a rerun that skips the emitting call would keep it. That includes the requests that an earlier release resubmitted with withheld emits. |
| a code upgrade | A call that sees no difference needs no handler. See [What a handler sees](replayed-handlers.md). |
| records lost in a crash | The request stops as `record_incomplete`, or as `old_record_format` for a record of version 1. |
| a value whose last write has expired | It comes from the next write's record, or from the snapshot. |
| a step that does not end | It is abandoned after 10 s, with its thread. A process abandons at most 8 threads. |

## Rollbacks

A chain of 1,000 links, each of which reads in one call and writes in another, needs at least 3,000 executions.

| bound on speculation | executions |
|---|---|
| none | 499,673 |
| a lead over the group's own oldest unfinished work, in two variants | 27,767 and 32,017 |
| **a lead over the oldest unfinished work of all groups** | 5,069 |

A handler is not kept between tasks, so a loop of n new calls took n tasks and quadratic time: 53 s for 1,000 on a cluster. `ReplyGuesser` makes that 25 tasks if the replies
are equal. It does not guess after unequal replies: if each input depended on the previous reply, every guessed call would run again in every task. [A later entry](dependent-chains.md) predicts running totals.

## Defects

`ReplayPropertyTest` compares the engines with a serial oracle on seeded histories, with all four kinds of repair, live rounds, expiry and pins. It found:

- a fold that ended at an inserted read;
- a summed counter that hid a `get_all`, and a restored `get_all` that was not validated;
- a failing `add`, and a check for a missing caller, that repeated for ever;
- a stop that outlived its cause, and a rerun that was validated as the original.

Tests of whole clusters found three more: the late origin of a redelivered child, copied ranges that did not reach the engine, and a null pointer on an expired record.
The second has no regression test of its own. The third was not reproduced, and is now a refusal.

An upgrade found that two steps of version 1 shared a call path if they had equal positions on two shards. The simulator found a call that stopped at a pin, and was evaluated
for ever while each evaluation removed and added its reads. It also found [an aborted child whose sender had expired](replay-expired-sender.md).

In seed 201427 of `--all-repairs`, a revert after a code upgrade removed requests that no pass of the oracle stops. The engine was wrong. On intermediate values, a call's
original differed in field `b` and its base in field `a`, so it stopped as `not_reproducible`. The stop watched only the base's field. When `b` regained its recorded value, the
original was valid, but nothing evaluated the call again. A stop now watches the fields of both executions if they differ at the same step. If one differs at an earlier step, it
can become valid only when the other's placed step becomes invalid, which a fold detects. Evaluating all stopped calls before each decision would also work, at a cost per stop
and pass; it was not built. The tests `revertRetractsStop...` in `ReplayEngineTest` delay one field through a chain of child requests.

## Memory

The estimate was compared with the heap that closing the engines freed, in one process with two groups.

| replay | estimate | freed |
|---|---|---|
| 30,000 requests of three calls | 150 MiB | 130 MiB |
| 30,000 requests that each replace a child | 230 MiB | 187 MiB |
| a chain of 20,000 delayed new children | 33 MiB | 34 MiB |
| new children that double without a delay, refused at a budget of 1,024 MiB | 956 MiB in one group | 1,979 MiB in both |

The estimate has since included tie paths and queued messages, and a round's work is bounded by the budget, which is checked only between rounds.
A replay of 6,000 requests with outputs of 3 KB was refused at 20 MiB although its calls could spill. The first guess, the queue of revisions, was not the cause, but it is bounded now too.
The cause was that roots which waited for the check of their handler did not count as outstanding, so that 2,494 of them went to the executors at once.

## Throttling

A simulated chain grew 6.6 times as fast as it was replayed. Its staging rounds took 5.5, 36 and 232 s, because the throttle rose only at the end of a slow round.
Counting the first staging round as slow still let 5,090 links in. The throttle now rises as soon as a round outlasts the previous one: 5.5, 36, 47 and 18 s.

## Speed

[A later entry](replay-speed.md) has a newer profile, and what was tried since.

A chain of a million links took 34.5 s and 2 million executions while its batch was split between
tasks, since the second task had to guess its first value. It now takes one execution per link. The rest is the engine's bookkeeping on the key's thread, with a flat profile.

| next step | why |
|---|---|
| Partition a key's calls by request, and only its fields by key | A chain and a fee counter each use one core. |
| Verify only the calls on a changed path | Most executions of the benchmark only repeat a record. It weakens `not_reproducible`. |
| Warm the engine up, like the tracer | A first replay of the benchmark takes 158 CPU seconds, and a second 93. |
| Spill nodes | They bound the size of a replay. |
