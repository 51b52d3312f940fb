# A repair stayed at `applying` behind a shard that kept crashing

- **Found by** a model that analysed a failed run of the simulator.
- **Symptom:** A shard reopened its stream and crashed every 2 or 4 s. The committed repair made no progress, and never showed `blocked`.
- **Cause:** Each opening repeats the feed, which changed the activity count that the coordinator takes for progress.
- **Fix:** `FinishProgress`. After the second opening of an awaited shard, the group counts no activity until that shard has lasted 5 s. Swept fields still count.
- **Cost:** Meanwhile, other work of that group, such as compensators, does not count as progress either.
- **Test:** `CrashLoopStatusTest`. Its cases before the commit pass without the fix.
