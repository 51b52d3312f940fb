# The simulator found no reason for a listed emit

**Found by** a random run of the simulator.

**Symptom.** Seed 91014089 reported a listed emit of a new run, although the aborted run had delivered nothing of its type.

**Cause.** The check was wrong. The aborted run had one effect with a durable attempt record and no delivery. The product cannot know that, so it must list. With that record counted, the seed passes on the unchanged product.

**Fix.** `IdempotencyInvariant` accepts an attempt record as the reason for a listing. What it allows to be executed still follows from the deliveries.

**Cost.** None.

**Test.** The random runs.
