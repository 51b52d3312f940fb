# An acknowledged JSON value lost a member

**Found by** the model-written report `clients`. `set` of a class whose private `cents` had no getter got 200, and 500 read back as 0. A `Timestamp` lost its
microseconds. An operation's result was stored without any check.

**Cause.** `StoredJson` accepted a copy that was not equal if it had the same JSON, for classes without `equals`. A member that Jackson never writes always passes that.

**Fix.** `ReadBackComparison` compares the fields of such a value and its copy. An operation's result is checked in its step, and so are the inputs of
`call` and `EmbeddedShard.call`. A repair does not check results: a value that an earlier release acknowledged must not cancel it.

**Failed attempts.** Refusing whenever a class defines `equals` would refuse each record with a `byte[]` or an `Object` member. Deciding by module whether fields
can be read recursed without end into `Long`, because the nodes open `java.lang`. The first comparison paired a set with its copy in a list by two different orders,
and refused what `@JsonFormat` or `@JsonInclude` leaves out. A model-written test of the fix found both.

**Cost.** One more parse per operation and per call whose type is not a record of scalars. It was not measured by itself. A class with a cache field and no `equals` must declare it `transient`.

**Tests.** `ValueCodecTest.refusesAValueWithStateThatItsJsonLacks`, `DeploymentTest.refusesAnOperationsLossyResultUnlessItWasAcknowledged`.
