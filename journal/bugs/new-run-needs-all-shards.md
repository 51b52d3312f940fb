# A new run failed while another shard of its service was unavailable

**Found by** a model-written test of the fixes. It was a regression of `new-run-repeats-effect.md`.

**Symptom.** With another log group down, each repetition of an aborted command got 503, although it used one key and emitted nothing.

**Cause.** Each step waited without a limit for all shards of the service to report their attempted effects.

**Fix.** The wait ends after 2 s, and is then omitted for 10 s. A step without all answers lists each emit that it would have executed.

**Cost.** A stalled group still delays a new run by those 2 s. Asking only at an emit would avoid that, but a step cannot wait once it has begun.

**Failed attempt.** The timeout first applied to the new run's children too. A second test of the fix saw a short outage put a delayed child's payout on the worklist. A child now waits for the answers.

**Tests.** `RepeatedEffectsTest.newRunWaitsOnlyOnceForAShardThatDoesNotAnswer`, `delayedChildOfANewRunExecutesItsEffectDespiteAnOutageOfAnotherShard`.
`newRunWithoutEmitsDoesNotWaitForAShardThatDoesNotAnswer` is an expected failure.
