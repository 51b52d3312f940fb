# A repair ran an operation with another order of its set

**Found by** a model-written test of the clients. An operation gave each buyer the first voucher of a set. After a deployment that added a member, an upgrade, or a restart, a repair gave honest buyers other vouchers.

**Cause.** An operation got the hash order if its element type seemed to have the same hash in every JVM. That guess missed versions, subclasses and a `hashCode` of only some fields.

**Fix.** An operation reads the stored order, and its record says so. A repair gives an unmarked one the hash order, which `346f68fe` used. A resumed step takes the recorded result of an unmarked one.

**What remains.** The order of an unmarked operation is not recorded. A repair gives it another one if its elements' hashes have changed since, as those of enums do in each JVM. That includes
those that `27e545f5` ran in the stored order for this reason.

**Why no complete fix exists.** Take a set of the enum constants `A` and `B`, to which a forgery adds `C`, and an operation that removes the first element. JVMs with the hash orders `C, A, B` and `C, B, A`
both remove `C`. If the operation sorts its result, they write identical records. Without the forgery, one would have removed `A` and the other `B`, so no function of the records is right for both.

**Cost.** One flag in the type byte of the operation's argument, and one in the feed.

**Tests.** `DeploymentTest.repairGivesAnOperationTheOrderThatItFirstHad`, `OperationOrderTest`, `TracerTest.feedHasTheOrderOfSetsThatEachOperationHad`, `RecordFormatTest`.
`DeploymentTest.repairGivesAnEarlierReleasesOperationItsOrderAfterItsElementsGainAMember` is an expected failure.
