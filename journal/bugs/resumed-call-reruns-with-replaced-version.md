# A call that a later version had resumed was rerun with the earlier one

- **Found by** a model-written test on real processes. A child slept across a deployment. Its replay booked v1's amount in a step that v2 had run, without a confirmation.
- **Cause.** `HandlerLookup` used only the timestamp of the first recorded step.
- **Fix.** It looks up the handler of each recorded step. If they differ, the call runs other code, and the last one is tried first. Calling the last one exact was rejected: a changed step from before the deployment would have later code.
- **Cost.** Such a call needs `--allow-other-code`, even if both versions are registered.
- **Test.** `ReplayVersionTest.childThatAnotherVersionHasResumedNeedsAConfirmation`. The random runs' expectation had the same mistake, and now follows this rule.
