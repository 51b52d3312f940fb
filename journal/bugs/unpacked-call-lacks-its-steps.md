# The replay engine can throw when it unpacks a call

**Found by** the simulator: `--all-repairs --causes --leader-changes`, seed 844001408, on `5f41f219`. It was one of 7,000 seeds.

**Symptom.** `CallData.unpack` throws an `IndexOutOfBoundsException` in `createPlacement`, on a log leader. The packed call has a placed step, and its execution has none.

**Cause.** Unknown. A packed call keeps only the offsets of its records, and `CallStore.getData` reads those and its base revision again.
So one guess is that they had expired meanwhile, as in [another open bug](rerun-of-expired-step-never-settles.md).

**Open.** No fix was attempted, and no directed test shows it. We did not check which commit introduced it.
