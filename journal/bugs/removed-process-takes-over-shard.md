# A removed process took over a shard

- **Found by** the model-written report `stress`.
- **Symptom:** right after `drain --remove`, the other process restarted. The removed one took the shard, which no other process could then reach.
- **Cause:** without TLS, a removal was enforced only at a handshake, so open connections kept working.
- **Fix:** the transport drops every message of a removed process, with or without TLS.
- **Cost:** one lookup per message.
- **Test:** `TransportTest.dropsMessagesOfARemovedProcessOnItsOpenConnection`.
