# A child that looped over a set stayed half done

**Found by** the model-written report `clients`. After a graceful restart, a child had taken 3 of its 12 items, and was listed as diverged.

**Cause.** A `Set` was decoded into a `HashSet`. The hash of an enum differs between JVMs, so the resumed handler got another order. So did an operation that a repair ran again.

**Fix.** `StableOrderResolver` reads a `Set`, `HashSet` or `HashMap` in the order of its JSON. Those of strings, integers and UUIDs keep their hash order, which is
the same everywhere: changing it would make the unfinished requests of earlier releases diverge. Records do not, since a new member changes their hash.

**Cost.** An unfinished request of an earlier release that loops over a set of records may diverge once, at the upgrade.

**Test.** `ValueCodecTest.readsSetsAndMapsInTheSameOrderInEveryJvm`.
