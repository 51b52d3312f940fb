# A forwarding process ran an undone forgery again

- **Found by** the model-written report `record`: after an owner's crash and a repair, a forged command with an `Idempotency-Key`, sent once, got 200 under a new id.
- **Cause.** The forwarding process resends a keyed command. The new owner took that for the client's repetition, which runs an aborted command anew.
- **Fix.** `Forward.resent` marks a copy whose predecessor may have started. It resumes, or gets the recorded result or 409, and never starts a run.
- **Cost.** A member of `Forward`. An honest command that is undone during a failover gets 409, like any running one, and its client repeats it.
- **Test.** `IdempotencyKeyTest.commandThatItsForwarderResendsDoesNotRunAnewAfterItWasUndone`, `forwarderMarksWhatItResendsAndPromisesNothingAboutEarlierAttempts`.
