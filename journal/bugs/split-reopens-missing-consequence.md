# A split opened the rows of consequences that had been delivered

**Found by** a model tester, on real processes.

**Symptom.** Messages get 409, a revert lists them, and their redeliveries close the rows. After a split into another log group, the rows of the moved keys were open as `missing_consequence`, so the operator credited them again.

**Cause.** A split moves a key's steps, and leaves its refusals and retained records with the source. `MissingConsequences` matches them within one group.

**Fix.** A group that no longer has a row's key lists it as `uncertain_consequence`, which does not ask for the command.

**What is left.** Such a row is open until it is signed off, even if a redelivery had closed it. Copying the refusals to the new shard was rejected:
a successful delivery that has expired is retained only by the source, so the new group could still ask for it.

**Test.** `RedeliveryTest.rowIsUncertainAfterASplitHasMovedItsKeyToAnotherGroup`. `rowThatARedeliveryHasClosedStaysClosedAfterASplit` is expected to fail.

**In random runs.** On `5f41f219`, seeds 844040072 and 844040440 of `--all-repairs --causes --scale growing` report a message as missing although a delivery succeeds. That matches this bug, but we did not analyse them.
