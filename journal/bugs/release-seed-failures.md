# Four failures in 20,000 new seeds

Seeds 91000000 to 91019999 ran with `--all-repairs` on the product code of `20ada7d9`, half of them with `--causes`. 8,000 had the scale `small`, 5,000 `growing`, 5,000 `membership` and 2,000 `zones`.
None reported a stored value that differs from the oracle's, but the run with the exception ended early. The seeds reproduce only on `76ec455c`, since the generated programs have changed. Their causes are read from the transcripts, and not confirmed.

| seed | options | failure | cause |
|---|---|---|---|
| 91004250 | `--causes` | An effect's pair differs. | **Fixed** in [the oracle](../simulator-checks.md#a-release-taken-for-a-repairs-report). |
| 91014661 | `--scale membership` | A shard throws in `CorrectedRun`'s constructor. | **Fixed**: [the call had been retracted](retracted-call-is-requested-again.md). |
| 91019350 | `--scale zones --causes` | A removal requires no `keep_pinned_writes`, and the oracle expects it. | **[Fixed](commit-without-confirmation-or-bound.md).** Its selector matches requests that an earlier replay had removed. The tracer marks none of them, so it counts no pinned write. The earlier repair counted only those of its own marked requests. |
| 91014089 | `--scale membership` | A new run's deferred emit is listed "without a reason". | **[The check's fault](listed-emit-without-reason.md).** The earlier effect's attempt is durable, and a repair made it `unknown`, so listing the changed payload is the safe answer. The check counts only attempts that were delivered. |
