# A dropped timer overwrites a later timer's restored write

**Found by** a model-written test of the fixes. It was a regression of the fix in `delayed-child-conflicts-with-earlier-write.md`.

**How it showed.** A repair dropped a timer that was due at 4 s, and another undid one that ran at 6 s. If the second was resubmitted first, the first silently overwrote it.

**Cause.** A child that never started has no position, and is compared by its due time. The restored write of a child that had started counted at the time of its root.

**Fix.** Against a write without a position, it counts at its root's time plus the delays (`FieldWrites.startedDueMillis`).

**Cost.** One more component in the message `FieldWrites`.

**Test.** `ResubmissionCasesTest.keepsTheRestoredWriteOfAStartedChildThatWasDueLater`.
