# A replay ran today's code in the past

- **Found by** model-written tests on real processes. With three versions, or one that was not registered, an old sale paid today's fee, and nothing said so. Registering the version after the plan changed nothing.
- **Cause.** The executor tried the recorded version, then the present one, and trusted any that reproduced the call, which a call that returns early always does. Only a stop reported the code that it had used.
- **Fix.** `HandlerLookup` takes the handler of the call's version, or of the next later one that has it. Any other handler is other code: the plan counts it by handler and version, and the commit needs `allow_other_code`.
  Stopping such requests was rejected, since the default version changes with each build, and most builds change few handlers.
  Every task now reports its process's code, and a run starts again when no process has it any more. A run that used other code also waits while the service's processes differ.
- **Cost.** A deployment of a service whose handlers a replay has run restarts that replay. Scripts that apply replays after deployments may need the confirmation.
- **Tests.** `ReplayVersionTest`, and the random runs, whose deployments register some of three or more versions. `ConfirmationCheck` compares the confirmation with the oracle's.
