# A replica with a newer checkpoint than its leader never caught up

- **Found by** `TlsClusterTest`, once a model had removed its retries. A loop of it on real processes showed the bug once in 14 replacements of a disk.
- **Symptom:** A replica with an empty disk installed a checkpoint, and then stayed at "catching up with the other replicas". Its group had only two usable replicas.
- **Cause:** Leadership changed during the transfer, and the new leader's checkpoint was older (index 386, against 449). It probed the follower at its own checkpoint. Ratis answers an absent entry
  with an earlier index, even below its checkpoint. So the leader went back to the start of its log, and offered its checkpoint, which the follower did not need. That repeated until the leader's next checkpoint or election.
- **Fix:** A follower that is probed before its checkpoint asks for the entry after it. The leader's next request checks that entry's term as usual.
- **Cost:** None.
- **Test:** `NewerCheckpointTest`. `TlsClusterTest` now forces its transfer without retries, because two replicas purge their logs before the third loses its disk.
