# An effect that was blocked in a socket read never timed out

- **Found by** a model-written test of the clients. It was a regression of `computations-occupy-carrier-threads.md`.
- **Symptom.** A receiver accepted the connection and never answered. The attempt outlasted its 60 s, and was never retried.
- **Cause.** An interrupt ends a socket read only on a virtual thread, and effects had moved to platform threads.
- **Fix.** Effects are virtual threads again, on a scheduler that adds a carrier for each one that runs.
- **Still open.** That scheduler needs `--add-opens`, which `untaint node` always has. An embedded shard without the option uses the JDK's scheduler, as the released version did, so computing
  effects delay each other there. Platform threads were the failed attempt: a delay is less harmful than an effect that is never retried.
- **Cost.** None measured.
- **Tests.** `EffectRunnerTest.interruptsAnAttemptThatIsBlockedInASocket`, and the expected failure `computingEffectsDoNotDelayEachOtherWithoutAddOpens`.
