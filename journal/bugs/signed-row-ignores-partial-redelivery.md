# A signed row stayed closed after a redelivery had committed a step

**Found by** a model tester, on real processes. It was a regression of `1403798c`.

**Symptom.** An operator sends a missing credit and signs its row off. A redelivery commits the credit and fails in a call, so the balance is 160 instead of 80.
The row stayed closed with the same digest, so a sign-off with the earlier digest was accepted too.

**Cause.** Only a successful delivery added a `RowEvent`, and a sign-off closes a version of a row, whatever its status.

**Fix.** The row has an event with a hash of the deliveries that may have made a part of their writes, and of how they have ended. Each further one changes the version, and so does its end or its removal.
The event precedes the later events of the effect, so these still decide which worklist has the open row.

**Cost.** Such a delivery opens the row even if its steps have only read.

**Test.** `MissedBookingTest.signedRowOpensAgainAfterEachRedeliveryThatFailsAfterACall`.
