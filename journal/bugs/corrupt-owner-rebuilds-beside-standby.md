# An owner with a corrupt store kept its shard for the whole rebuild

- **Found by** a model-run tester, who overwrote 8 sectors of a table file.
- **Symptom.** No key was served for 42 s, while the status had a current standby.
- **Cause.** One corruption is one failure, so the store never counted as failing. The same process opened the stream again, with an empty store.
- **Fix.** The trigger is the state, not its cause: an owner that has fetched its stream for 500 ms asks the shard's other copies, and releases the stream to one that is ready.
  That also covers an old or empty disk. It asks no process without a copy, which would only fetch the same data. The shard cannot bounce, since its stream gets no steps meanwhile, and a ready copy has all of it.
- **Cost.** None. With real processes, the slowest command waited 1.3 s, and only the read of the corrupt sector failed.
- **Tests.** `StandbyTest.handsACorruptShardOverInsteadOfRebuildingIt`, and `RandomAvailabilityTest`.
