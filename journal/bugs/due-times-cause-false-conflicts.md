# Due times of restored children cause false conflicts

**Found by** a model-written test of the fixes. It was a regression of the fix in `delayed-child-conflicts-with-earlier-write.md`.

**How it showed.** Of 200 concurrent orders with a dropped timer, 33 timers failed on a conflict. An order whose timer had run after a restored one was skipped as `write_conflict`.

**Cause.** An equal due time counted as later. A child that had started was compared at the time of its root, without its delays.

**Fix.** A tie is no conflict. Every descendant is compared with a restored child at its root's time plus the delays that lead to it, in the scheduler and in the shard's guard.
A restored child that is undone alone keeps that time.

**Cost.** None.

**Test.** `KeyWritesTest.doesNotOrderRestoredChildrenWithOneDueTime`, and in `ResubmissionCasesTest`: `restoresAStartedChildThatWasDueAfterARestoredOne` and
`restoresAChildThatIsUndoneAloneAfterAnEarlierChildOfItsSender`.
