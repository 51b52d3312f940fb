# `add-shard` reused the id of an added service

- **Found by** the model-written report `operator`.
- **Symptom:** with a copy of the cluster file that lacked an added service, `add-shard` gave the new node that service's `shard_id`. The node took the service's stream at its next restart.
- **Cause:** the id came from the file alone. The coordinator took any split whose id existed as done, and no node compared a peer's service with that of its id.
- **Fix:** the id follows those of the file and of the layout, and a file that lacks shards of the service is refused. The coordinator refuses a split with a used id. The handshake names the sender's service, which covers a file that was edited by hand.
- **Cost:** the handshake's text changes.
- **Tests:** `LayoutDecisionsTest.refusesASplitThatUsesTheIdOfAnotherService`, `TransportTest.refusesNodeThatUsesTheIdOfAnotherService`.
