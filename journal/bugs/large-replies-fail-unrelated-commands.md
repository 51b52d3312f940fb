# Large messages failed unrelated commands

- **Found by** the model-written report `stress`: while 128 clients read 1 MB through a call, small commands got 500 between their steps.
- **Cause.** Once 64 MiB waited for a peer, the transport dropped every message, however small, and reported the peer as lost to the sender alone.
- **Fix.** Small messages have a reserve of another 64 MiB. A rejected request returns to its sender, which repeats it. A rejected reply is replaced by a small failure (`RejectedMessages`), on which a resumable call asks again.
  None of these reports a loss.
- **A second cause** remained on busy cores. A burst of calls outlasted the lease, so the owner refused the rest, which came back as the next burst until they timed out. They now wait at the owner (`StalledCalls`).
- **Cost.** Up to 128 MiB wait per peer. A command without an idempotency key whose own reply is rejected fails, with 500 if it has written.
- **Tests.** `FullBufferTest`, `RejectedReplyTest`.
