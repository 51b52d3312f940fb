# `accept-loss` readmitted a removed process

- **Found by** a model-written test of the operator's tools.
- **Symptom:** Log group 0 was restored from before a removal. After the acceptance the removed process was active again, and ran commands. A process that joined next could get a lost member's id, and running nodes took it for that member's service.
- **Cause:** Running nodes replaced their members with the restored table, but cached each id's service for good.
- **Fix:** A running node keeps a removal, and reports it in its heartbeats until the coordinator has it again. The coordinator takes such reports for 10 minutes after an acceptance, from log nodes and from processes of the same service. The service of a joined id is not cached.
- **Left:** The removal is only in those nodes' memory, and restarted log nodes admit the process until the first report.
- **Cost:** A heartbeat has one more list.
- **Test:** `LossWitnessTest.acceptanceKeepsARemovalThatARunningProcessRemembers`, `TransportTest.dropsMessagesOfARemovedProcessOnItsOpenConnection`.
