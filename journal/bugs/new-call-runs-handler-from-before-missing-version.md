# A new call runs with a handler that is older than its version

**Found by** the simulator, with `--all-repairs --causes`, seed 1114 on 52871b0e.

**Symptom.** A rerun made a new call at the time of v1. The deployed v3 lacked the handler, and registered only v0. The call ran with v0's handler, as other code, where the oracle stops the request.

**Cause.** If the lookup found no handler, `CallReplay` stopped a new call only if the lookup had passed no missing version. Otherwise it took any version's handler, as for a call with a record.
But a new call has no record to reproduce, and the missing version may have changed or removed the handler.

**Fix.** A new call runs only with the result of the lookup. Without one, its request stops.

**Cost.** Such a request needs a resubmit, after the missing version has been registered.

**Test.** `ReplayVersionTest.newCallDoesNotRunWithAHandlerFromBeforeItsMissingVersion`.
