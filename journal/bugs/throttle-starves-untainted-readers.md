# A replay's throttle cut the untainted readers of a hot key to 5%

**Found by** a model-run tester, on real processes.

**Symptom.** Tainted commands read the forged `rate` of a configuration key faster than they were replayed. Untainted ones read only its `fee`, and fell from 300 to 14 per second until the commit.
The status named no throttle. Two tainted requests timed out in the throttle, so the replay stopped them.

**Cause.** The throttle chose keys by their rerun calls, also those that only read, and limited every call of a command on such a key to half the rate of the tainted ones. That included the callees of running requests.
The pacing then took the prevented requests for a loss that the repair's work had caused, and slowed that work to its floor.

**Fix.** A throttle limits only the starts of requests, by root handler and key or key prefix, which a sample of the replayed history shows to be changed. [The design](../replay-convergence.md) has the options.
The status names each throttle, and the pacing discounts what they prevent.

**Cost.** A throttled command that would wait over 0.5 s gets 429. While it throttles, each leader reads up to 50,000 records per second.

**Open.** If only the input or the state tells a handler's tainted requests from its others, the last resort throttles both, and the status says so.

**Tests.** `ReplayConvergenceTest.throttleOfAChainSparesTheReadersOfACleanFieldOfItsKey`, `ThrottlePlannerTest`, the throttle tests of `ReplayCutoverTest`,
and `ThroughputControllerTest.doesNotSlowARepairForTheRequestsThatItsThrottlesPrevent`.
