# Changing `unix_sockets_enabled` stops a rolling restart

**Found by** the model-written report `operator`.

**Symptom.** The first process that restarted with the setting never became ready.

**Cause.** A node connected as its reloaded file said, but listened as the file had said at its start.

**Fix.** A node keeps the setting of its start, and connects over TCP if the peer has no Unix socket. Stall reports always use TCP.

**Cost.** A connection that was made over TCP stays so until it is lost.

**Test.** `TransportTest.usesTcpForPeerThatStartedWithoutUnixSockets`.
