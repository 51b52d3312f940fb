# Layout and placement commands ignored `UNTAINT_TOKEN_FILE`

**Found by** a model-written test of the operator's tools.

**Symptom.** With an operator's token in that variable, `cluster retire-service` was audited as `root`.

**Cause.** These commands always read the cluster's `admin_token_file`.

**Fix.** They share `AdminOptions` with the incident commands. `cluster status`, which changes nothing, keeps the root token.

**Cost.** A change now fails if the variable names a viewer's token, or an invalid one.

**Second fix.** With a viewer's token, an addition failed only after its nodes were in the cluster file and ran. It now checks the token's role first, which `ReplayCommandTest` tests.

**Test.** `StoppedClusterCommandTest.readsTheNamedToken`.
