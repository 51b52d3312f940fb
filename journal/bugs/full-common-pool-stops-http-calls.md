# An effect's parallel stream stopped every `callOverHttp`

- **Found by** a model-written test on real processes.
- **Symptom:** While an effect blocked in a parallel stream, HTTP calls timed out, and 6 of 20 child requests were interrupted.
- **Cause:** With `--add-opens`, a call's sender, and a handler that had waited for a lock, ran in the common pool, which the stream had filled.
- **Fix:** They run in a pool of their own.
- **Cost:** Up to one more thread per core, while they are in use.
- **Test:** `EventLoopSchedulerTest.threadOfAHandlerRunsWhileTheCommonPoolIsFull`.
