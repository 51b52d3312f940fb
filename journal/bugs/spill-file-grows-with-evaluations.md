# A replay's spill file grew with each evaluation

**Found by** a model-written test of the memory reservations, on real processes.

**Symptom.** A replay of 360 requests in chains of 30, each with an input of 120 KB, spilled 2,314 MiB for a log of 85 MiB.

**Cause.** If memory is short, a call is encoded after each evaluation, and its length goes up and down. `ByteArena.replace` forgot a slot's capacity once a shorter encoding had used it, and never reused a slot that was too short.

**Fix.** `replace` rounds lengths up to four capacities per doubling, and keeps a list of free slots for each. So the arena grows only with the largest number of strings that have had each capacity at once.
The same replay spills 312 MiB, in one run. The tables of emits and of compensations use the same method.

**Cost.** A replaced string takes up to a quarter more than its length, and at least 8 bytes. Speed was not measured.

**Test.** `ByteArenaTest`.
