# Two of the simulator's checks rejected correct runs

**Found by** the simulator's random runs, which are model-written. The product was right both times.

**Symptom.** One run failed with "v2 runs on s0/k8 without a record of it". In another, a supposedly tainted effect was attempted during a containment.

**Cause.** A log group has a split before the metadata group, and the new shard may restart and record its version in between. The check looked up that shard's keys in the metadata group's layout.
And the containment's check took a new child's time from its derived id, so it marked a child that was sent before the containment's start.

**Fix.** The first uses the layout of the record's log group. The second uses the oracle's time of the send.

**Cost.** None in the product.

**Tests.** `ReplayScheduleTest.versionThatASplitShardRecordsBeforeTheMetadataHasTheSplitCountsForItsKeys` and `ContainmentScopeTest.newChildThatWasSentBeforeTheStartTaintsNothing`.
