# Computing effects or authenticators stopped a shard's other work

- **Found by** a model-written test after a public bug report, and a model-written test of the clients: two computing effects, or 400 password checks, delayed authenticators, effects and new connections by 35 s or more.
- **Cause.** All ran on virtual threads, which are not preempted, with two carriers. Authenticators that had timed out in the scheduler's queue still ran.
- **Fix.** Address resolution and the pollers of the cluster file use platform threads. Effects and compensators have [carriers of their own](effect-timeout-misses-socket-read.md). Authenticators stay virtual, so that clients cannot take every core.
  At most four wait in the scheduler (`ThrottledThreads`), and one that has timed out is skipped.
- **Cost.** One platform thread per computing effect attempt, and one more hand-off per authentication.
- **Tests.** `EffectRunnerTest`, `ThrottledThreadsTest`.
