# An aborted step recorded no reads

- **Found by** the model-written report `clients`: a callee timed out, or threw `UNAVAILABLE` in a keyed command, because of a forged value. Its caller's fallback write survived the repair.
- **Cause.** `CallRunner.abort` assumed that an abort reveals nothing that the step has read.
- **Fix.** `abortStep` records the observations outside the call's journal, and responds once they are durable. It covers every abort whose cause can be the step's own work:
  both step timeouts, `UNAVAILABLE` from the handler, and exhausted ids. The callee's message now reaches the caller.
- **The other aborts** (admission, the log, confirmations, the store, a closed session) are faults that the request could also have met without the forgery. In a child request no caller learns of an abort.
- **Cost.** One record and one commit per such abort.
- **Test.** `FailedStepTest`. The simulator's invariants know these records.

## A limit: a step that ends its process, or outlasts the lease

Such a step leaves no record, and its caller sees an outage. `untaint node` runs handlers on the event loop, so a long computation does that too. On real processes, the fallback write
of a caller was undone after a computation of 13 s without a standby, and survived after one of 40 s.

**An exact fix needs a commit before each read's result is used.** Take two runs. In one, a step reads a forged field and ends its process. In the other, it reads an honest field of the same key, and
the machine fails at that moment. Unless the read was durable before the handler got its value, all that survives is the same in both runs, but the fallback write must be undone only in the first.
That commit would be made under the key's lock, for each read in turn. It was not built, and it would still miss the callers whose steps only waited behind that step, since they read nothing.

| attempt | result |
|---|---|
| Before a caller learns of a lost reply, the callee's next owner records a `get_all` of the key for it. | The forged case is undone. So is an honest request that met an ordinary crash and had read another field, which breaks exactness. Two failover tests failed too. |
| A caller is aborted if a call was sent and its reply is lost. | No fallback write exists. But after an ordinary crash, a handler can no longer catch the failure, and its earlier steps stay without their reads. |
| `untaint node` runs handlers on the JDK's scheduler, as an embedded shard does by default. | The computation of 40 s is recorded at its timeout, and the fallback is undone. But handlers then share two carriers with authenticators: 20 clients with wrong passwords made internal calls time out, which took 23 ms before (median, one run each). |

The third is the promising one for computations, and took 7% more CPU in the shards at 300 requests/s (`demo.yaml`, two runs each). It needs carriers that only handlers use, and a failover when steps occupy them all. That was not built.

A plan now [lists the callers](../process-faults.md#a-step-that-leaves-no-record).

**Tests.** `LostReplyTest` has both runs. It also has a blocked process.
