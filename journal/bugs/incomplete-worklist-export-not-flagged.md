# The export of an incomplete worklist was not flagged

- **Found by** a model-written test of the fixes.
- **Symptom:** after `accept-loss`, `repair export ID worklist` lacked an executed email, printed no warning and exited with 0. No row had `list_incomplete`.
- **Cause:** the coordinator serves the worklist, and a node that forwards a call relayed only the content type. The worklist's stream never marked its rows.
- **Fix:** forwarding relays both headers. The worklist marks its rows as the other lists do.
- **Cost:** none.
- **Test:** `AcceptLossTest.emptyLogStopsAndResumesFromTheOneVolumeThatIsFound`.
