# Errors revealed settings and paths, and a client could pose as an import

**Found by** a model-written test on real processes.

**Symptom.** A refused `add-service` printed the values of all application settings. A 503 had the path of the server's store. A client could send the principal `untaint:import`.

**Cause.** The messages included a map and an exception's text, and only the reconcilers' principal was reserved.

**Fix.** The first names only the settings, the second goes to the node's log, and the principal is refused.

**Tests.** `AdminGateTest.noClientHasThePrincipalOfImports`. The two messages have none.
