# An effect that computed on its own virtual threads delayed all other effects

- **Found by** a model-written test on real processes.
- **Symptom:** An effect of 50 ms took 15 s while another ran four computations on virtual threads.
- **Cause:** Those threads inherited the pool with one carrier per effect, and took the other effects' carriers.
- **Fix:** With `--add-opens`, they run in a second pool of that size. The subtasks of different effects still share it.
- **Cost:** Up to one more thread per running effect, if effects start virtual threads.
- **Test:** `EventLoopSchedulerTest.effectRunsWhileTheVirtualThreadsOfAnotherCompute`.
