# Without the log volumes, the admin API denied existing repairs

- **Found by** the model-written report `leads`, and the fifth independent check.
- **Symptom:** a shard had stopped log group 0, yet a repair got 404, and the lists of repairs and containments were empty.
- **Cause:** only a shard witnessed the loss. It stops log group 0, while the empty metadata group on the same disks went on.
- **Fix:** the coordinator gives 503 while log group 0 is stopped. After a node's start it also does so until a shard has appended to that group, or the group has had a leader for 3 s.
- **Cost:** no containment or named token while log group 0 is stopped, and up to 3 s of 503 after a start without shards.
- **Test:** `AcceptLossTest.emptyLogStopsAndResumesFromTheOneVolumeThatIsFound`.
