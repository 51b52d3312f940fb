# Detecting a change of `tracking_enabled`

**Problem.** History that is written without tracking has no reads and no indexes. After a toggle, a repair missed requests without any error.

| option | why not |
|---|---|
| Add the setting to the layout's digest, or to the Raft group's id | A cluster of 0.1.0 without tracking would no longer open, and would open with tracking. |
| A file in each data directory | A node with a new disk and a wrong cluster file would pass. |
| **A file in each log node's directory, and the setting in both handshakes** | Chosen. The files pin the cluster, and the handshakes pin the nodes that have no file. |

A directory of 0.1.0 takes the setting that it is first started with. A toggle before that start cannot be detected.
