# A child that looped over a set stayed half done

**Found by** the model-written report `clients`. After a graceful restart, a child had taken 3 of its 12 items, and was listed as diverged.

**Cause.** A `Set` was decoded into a `HashSet`. The hash of an enum differs between JVMs, so the resumed handler got another order. So did an operation that a repair ran again.

**Fix.** `OrderedInstantiator` reads a `Set`, `HashSet` or `HashMap` in the order of its JSON. A call that `346f68fe` has started is known by its derived seed, and keeps the hash order (`EarlierMapping`).

**Failed attempt.** Keeping the hash order for strings, integers and UUIDs, and for nothing else. A model-written test of the fix showed that the upgrade then interrupted 10 of 10 children that looped over dates.

Then the order of the JSON applied to operations too. A second test of the fix showed that a repair ran an earlier release's operations in another order, and reassigned vouchers. See `repair-reorders-set-of-operation.md`.

**Cost.** In a handler, a set of strings now iterates in sorted order.

**Tests.** `DeploymentTest.keepsTheEarlierMappingInACallThatAnEarlierReleaseHasStarted`, `ValueCodecTest.readsSetsAndMapsInTheSameOrderInEveryJvm`.
