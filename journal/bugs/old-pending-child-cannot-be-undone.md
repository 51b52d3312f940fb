# A pending child whose sender had expired could not be undone

**Found by** a model-written test of the core.

**Symptom.** A forged child with a delay above the retention was held by a containment, but no repair dropped it. A repair by principal was `done`, and after the lift the child ran and paid out.

**Cause.** The tracer finds a child without a step only through its sender's step. The lookups of the outbox and the receiver compared the child's id with the selector's default start, although a child counts from its first step.

**Fix.** A lookup carries a time before which the child has no step: its due time, or the last time at which its receiver had no marker. If the selector matches a child that starts then, the child is a member or has no step, so it is dropped.
A child whose first step has expired is still resumed.

**Cost.** One component each in `LookupItem` and `ChildWaiting`.

**Limits.** The child is no member, so the plan and the lists omit it. Its sender lists it with the interrupted children. A selector that names its id is refused as past the retention.
The receiver's answer is not durable: after a restart of the sender, a child that has been due for longer than the retention is dropped only once the receiver has answered again.

**Failed attempts.** To put the child in the plan, `MarkedSearch` scanned the outbox in each stream's base state, and marked the children that match by their due time.

1. The retention check refuses a member with an expired id and no start time, and 8 of the 39 cases of `ExpiredSenderTest` failed, 7 because the repair was never `done`.
2. With the due time as the start time, `planHasADroppedChild` passed, but 4 other cases failed: a member is not listed as `interrupted`. That row is what tells an administrator that the sender keeps its writes, such as a debit.

A plan therefore needs a count and a list of work that belongs to no member, in the groups' reports, the admin API, the command line and the console. Neither attempt covered effects.

**Tests.** `ExpiredSenderTest`. `planHasADroppedChild` is an expected failure.
