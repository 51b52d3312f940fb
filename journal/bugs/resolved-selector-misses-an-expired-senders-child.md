# A selector with `service`, `handler` or `exclude` missed an expired sender's child

**Found by** a model, as a limit of the fix of `old-pending-child-cannot-be-undone.md`.

**Symptom.** A forged child waited for longer than the retention. A repair with one of those members was `done` and left it, although the child satisfied them all, and the lift ran it.

**Cause.** Such a selector is resolved to request ids from the history, which has no record of that child. The criteria were then discarded.

**Fix.** A resolved selector with a default start keeps them, as a `ChildFilter`. A lookup has the child's service and handler, so the child is dropped if it would have been marked had it started.
The tracer applies the same test to first steps, so a child that starts between the resolution and the commit is a member, and is never dropped in part.

**Cost.** One component in `Selector`, and two in `LookupItem`. The tracer of such a selector also searches the steps of its principal or traces.

**Left open.** If only the expired sender has the selected service or handler, the child is not dropped. Nor is it [with `exclude.handlers`](repair-drops-an-excluded-handlers-child.md). No fix is possible with the stored data:
only the sender's root step had its service and handler, and a `StoredSend` has just its ids, principal and trace id. Two histories that differ only in that handler leave the same state.
Storing it for future sends would change the formats of the store and of calls, and was not attempted.

**Tests.** `ExpiredSenderTest`: `repairThatIsResolvedToIdsDropsAHeldChild`, `repairThatIsResolvedToIdsKeepsAChildThatFailsOneMember` and `childThatStartsAfterTheResolutionIsAMember`.
`repairByTheServiceOfAnExpiredSenderDropsItsChild` is an expected failure.
