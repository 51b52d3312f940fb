# A cached worklist kept a `missing_consequence` row open after its command had run

**Found by** a model-run tester, on real processes.

**Symptom.** A consequence gets 409, the removal is reverted, and its worklist is read. The topic delivers the message again, and it runs. The row stays open, so an operator credits it again.

**Cause.** A group's version of its worklist parts covered the records of repairs, but not the consequences that `MissingConsequences` reads.

**Fix.** `ConsequenceWatcher` remembers the rows that a leader has listed as missing. Each request for the version checks the consequences since the last one, and a match changes the version.
The version also has the leader's term, since the watcher stores nothing.

The offset of the last consequence would have been simpler, but under steady traffic each page of a worklist would have rebuilt it.

**Cost.** While a group has such a row, a read of a worklist also reads the consequences since the previous read. A change of a leader rebuilds the worklists.

**Test.** `MissedBookingTest.revertListsAConsequenceThatWasRefused`.
