# An incomplete worklist without open effects looked finished

- **Found by** a model, from reading.
- **Symptom:** After `accept-loss`, `repair worklist --json` printed nothing and exited with 0, although effects could be missing. Without `--json` it printed the reason, and exited with 0 too.
  `apply`, `status --wait` and `report` shared that exit status.
- **Cause:** The commands looked only at the number of open effects, and JSON output had the flag only in its rows.
- **Fix:** They warn on standard error and exit with 3, as `repair export` did already. The lists of `find` and `audit` have no such flag, and `children list` has a row for a silent shard.
- **Cost:** For such a repair, the exit status stays 3 after every sign-off.
- **Test:** `AcceptLossTest.emptyLogStopsAndResumesFromTheOneVolumeThatIsFound`.
