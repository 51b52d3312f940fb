# A child failed on a new constant of an enum with a creator

- **Found by** a model-written test of the clients: an older version read the constant, and 10 of 10 children failed instead of waiting for the deployment.
- **Cause.** Jackson reports the exception of a `@JsonCreator` as `ValueInstantiationException`, which `ValueCodec` did not take for an unknown constant.
- **Fix.** It does, if the type is an enum.
- **Test.** `DeploymentTest.childWaitsForAnEnumConstantThatACreatorRefuses`.
