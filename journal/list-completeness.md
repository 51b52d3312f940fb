# One decision on whether a list is complete

Each scan of a report used to test for expiry by itself, or forgot to. Model-run testers found [lists that shrank silently](bugs/expiring-lists-claim-to-be-complete.md).

| option | result |
|---|---|
| Give 410 for all lists once any record of the incident has expired | An attack can be 29 days old. Its `changes` would be gone after a day, although their records last 30. |
| Flag all lists then | The worklist takes its gaps from `effects`, so a complete worklist would be incomplete for good. |
| Let a scan notice an expired record | An index has no entries for expired records, so a scan sees nothing to notice. |
| Save the first revision's offset in the closure | Exact, but a change of the format, and old closures would need the estimate anyway. |
| **Each part states the time of the oldest record that it may read** | Chosen. `PartCoverage` has an exhaustive switch, so a new part does not compile without it. |

No closure has the time of its first revision. Three times precede it: the selector's end, the commit of a resubmit's target, and the previous commit, which restarts every plan. The latest of them is the bound.

A wrong guess: the closure's first offset. It is that of the first revised step, so it misses the revision of a held child, which has no step, and it flags `replayed` as early as `requests`.

The gaps of shards (crashes, dropped query records, no response) stay in the scans, which know the shards that they need.

## Not covered

The `effects` of a repair also have the withheld emits that a resubmission of 0.2.0 has recorded. Those can expire before the commit, without a flag. The worklist keeps them.
