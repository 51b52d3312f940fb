# An effect that was blocked in a socket read never timed out

- **Found by** a model-written test of the clients. It was a regression of `computations-occupy-carrier-threads.md`.
- **Symptom.** A receiver accepted the connection and never answered. The attempt outlasted its 60 s, and was never retried.
- **Cause.** An interrupt ends a socket read only on a virtual thread, and effects had moved to platform threads.
- **Fix.** Effects are virtual threads again, on a scheduler that adds a carrier for each one that runs.
  That scheduler needs `--add-opens`. Without it, each running effect raises the parallelism of the JDK's scheduler.
- **Failed attempts.** With the JDK's scheduler unchanged, a model-written test showed that two computing effects on two cores fail all requests of an embedded shard with 503.
  And an unbounded pool gave a carrier to each virtual thread that an effect started: 340 of them delayed commands by 3 s.
- **Cost.** Without the option, the application's own virtual threads can get more carriers while effects run.
- **Test.** `EffectRunnerTest`.
