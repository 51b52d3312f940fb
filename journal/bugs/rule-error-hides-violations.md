# A rule that threw an `Error` hid its shard's violations

- **Found by** a model-written test of the core: a regular expression overflowed the stack on one key, and the plan said that the shard did not answer.
- **Cause.** `ServiceHost.findBrokenRules` caught only `RuntimeException`, so the inspection took the error for one of the store.
- **Fix.** It catches an `Error` too, as for an operation, and lists the rule as failed.
- **Test.** `DeploymentTest.listsARuleThatThrowsAnErrorBesideTheOtherViolations`.
