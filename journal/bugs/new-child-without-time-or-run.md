# The effect of a new child escaped a containment, a repair and its keyed run

**Found by** model-written tests of the unchanged product.

**Symptom.** A replay added a child, whose transfer was released. Once the child was past the retention, the transfer was paid although its principal was contained and removed. A new run of a keyed command repeated such a transfer.
A selector that named such a child ignored its own time range, and no range marked a released child.

**Cause.** Six places read a request's age from its id, and a derived id reads as the year 2058. The engine worked around that with a made-up id, which lost the real one, so each caller tested both.
A released child looked like the sender of an old resubmission. A new child did not inherit its sender's keyed run.

**Fix.** `RequestInfo.getTimeMillis` is the one time of a request: for a new child that of its send, which its release keeps. A released effect stores the time of its emit. A derived id without a time matches no range.
So a new or held child whose send has expired is now treated like a delayed original. The release's own time was rejected: it would mark an honest timer that an operator has released during the attack.

**Limits.** An effect has its emit's time, which follows its child's send by the child's sleeps. For an effect that an earlier release has stored, the time of its repair stands in. A child that one has released matches only by its id.

**What is left.** A released effect stores no handlers of its ancestors, so a selector with `service` or `handler` lists it as `undecided` once its request has expired, and keeps it. The fix needs the ancestry in every revision and pairing.

**Cost.** No stored format changes. A check of held effects carries the times of derived ids.

**Test.** `NewChildIdentityTest`.
