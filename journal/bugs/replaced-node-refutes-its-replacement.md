# A replaced node that still ran refuted its own replacement

- **Found by** a model-written test of the fixes. The fix for disks of an earlier cluster had caused it.
- **Symptom:** a node was paused until a spare had replaced it. Its peers restarted, deleted the record, and elected a leader with it. With one lost disk, that history lacked an acknowledged write, and the group stopped.
- **Cause:** any one replica that had been current, and lacked a record, refuted it. A replaced node that was paused or cut off is such a replica.
- **Fix:** reports have the random ids of the log's terms. One current replica refutes a record only if no disk with the record shares a term with it. Otherwise it takes the record once it has no leader.
  Two current replicas with the same records still refute any other.
- **Rejected:** comparing the times of the last steps. They are equal if nobody wrote after the pause.
- **Second fix:** a log kept the ids of only its newest 256 terms, so a node that stayed paused for more elections counted as one of another history. It now also keeps its oldest 16.
  Reporting the pruned term instead would have let a long-lived earlier cluster pass for this one.
- **Cost:** a probe's response has up to 272 more numbers.
- **Test:** `ReplacementVerifierTest`, `PrunedLineageTest`.
