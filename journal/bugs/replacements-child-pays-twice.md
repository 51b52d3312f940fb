# A release repeats the payment of an aborted child's child

**Found by** a model tester, on real processes and without a fault. It is open.

**Symptom.** A child request sends a child of its own, which pays and sleeps. A cutover aborts both. The first one's replacement ends in the replay, and sends a new child, which would still sleep and is held.
`--release-held` runs it at the commit, and it pays again under a new id. The worklist has the first payment as `irreversible`, but nothing asks before the release.

**Cause.** A replacement's children have other ids than the aborted child's. So they are plain new children, which are held for a sleep, and a held child has no emit that an effect could be paired with.

No fix was attempted.

| option | why not |
|---|---|
| Release a replacement's held descendants only by their ids | Each call and revision would have to carry that it descends from a replacement. It would also keep every timer of a replacement from `--release-held`. |
| End their sleeps at the cutover, like the replacement's | Their deadlines would come early, and nothing would be listed. |

**Test.** `AbortedEffectsTest.commitRepeatsNoEffectOfAReplacementsSleepingChild` is expected to fail.
