# A few blocked external clients stalled all others

**Found by** two model-written tests, on real processes.

**Symptom.** While one client per core read a child process's output, a call of a healthy external service got 503 after 30 s.

**Cause.** The virtual threads of `callExternal` and `callOverHttp` inherited the handlers' scheduler, which has one carrier per core. A system call keeps its carrier.

**Fix.** They run like effects: each adds a carrier while it runs (`ClientThread`). Platform threads would also do, but an interrupt does not end their I/O on a socket, which the timeout needs.

**Cost.** One platform thread per client that blocks outside a socket, up to 4,096 per process.

**Test.** `ExternalCallTest.clientsThatBlockInASystemCallDelayNoOtherClient`.
