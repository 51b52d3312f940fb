# The check of bookings ignored retained rows

**Found by** the simulator: `bin/simulate --all-repairs --first-seed 220003015 --seed-count 1`.

**Symptom.** `BookingInvariant` reported five children of reconcilers with "0 open rows instead of 1". The third repair had removed them.

**Cause.** The check was wrong, and the product was right. The seed has a retention of 4.7 s, and the run ends 19 s after the third commit, so the children's steps have expired.
The group had copied their rows into `RetainedWorklists` before that, and a worklist lists those too. The check counted only the rows that `MissingBookings` derives from the history.
For the same reason it could not see a retained row of a booking that is not missing.

**Fix.** For each worklist, the check takes the larger of the two sources' counts of open rows. It still expects exactly 1 or 0 for each request, also after the expiry.
Its first version counted worklists, and a model-run reviewer saw that two rows of one request in one worklist then passed.
Skipping runs with a short retention, as `NewChildInvariant` does, was rejected: they are the only random runs that retain these rows.

**Tests.** `MissingBookingTest.rowStaysOpenAfterItsRequestHasExpired` fails with the old check. With a planted bug that retains no such row, the new check fails the seed.

**A lead, from reading only.** `HistoryExpiry` retains rows up to an offset that can be ahead of the expired one. If the retention is then raised, a repair may reach a booking between the two.
Its row would be right until the request expires, and then be missing, or open again. No test has tried this.
