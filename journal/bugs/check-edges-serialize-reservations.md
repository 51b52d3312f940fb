# Reservations with a delayed release were resubmitted a few per delay

Found by a model-written test, on real processes and without faults. It is a regression of [the order of constant checks](forged-threshold-leaves-check-unordered.md), and is partly fixed.

**Symptom.** Each order checked a large balance, debited it, and sent the release with a delay of 5 s. Of 100 orders on 20 accounts, 15 were restored after 31 s. Before, all took 2.4 s.

**Cause.** Overlapping reservations form a cycle of check edges. The plan releases one request of a cycle when no other runs, and each request waited for its delayed child.

**Fix.** The check successors of a request on a cycle of check edges do not wait for its delayed descendants. The 100 orders take 6.6 s (one run on busy cores).

**Cost.** A constant check can again precede a delayed add of such a request, unlisted.

**Open.** Cycles are broken one at a time in the whole cluster. A request on no cycle of check edges still waits for its delayed add, for up to 60 s.
These waits add up for consecutive reservations of one field, and across keys for cycles that need a key or field edge.

**Failed attempt.** Without check edges, both open tests pass, but `runsAPurchaseWithAForgedPriceAfterItsCredit` loses its purchase, unlisted. That is worse than a slow resubmission.

**Tests.** In `ResubmissionOrderTest`: `waitsForNoDelayedReleaseOfOverlappingReservations`.
`waitsForNoDelayedReleaseOfConsecutiveReservations` and `runsOverlappingReservationsOfUnrelatedAccountsConcurrently` are expected to fail.
