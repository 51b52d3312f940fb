# A callee's outage fills the thread pool of an embedding server

Found by a model-written test, on real processes. It is a regression of [the longer wait for an outage](callee-outage-ends-http-call.md).

**Symptom.** In the Spring example, the log group of `sellers` had no majority. At 10 sales per second with idempotency keys, `orders` answered no request from 21 s on, until the outage ended.

**Cause.** Each such sale holds one of Tomcat's 200 threads in `shard.call` for up to 5 minutes, also after its client has disconnected.

**Failed attempt.** `spring.threads.virtual.enabled=true` removed the bound on waiting requests, each of which holds about 150 KB. A second model-written test measured:

| threads | heap | sales per second | outage | first probe without a response | 20 to 40 s after the outage |
|---|---|---|---|---|---|
| virtual | 384 MiB | 100 | 45 s | 25 s | No response: `OutOfMemoryError` had ended Tomcat's acceptor thread |
| virtual | 1 GiB | 200 | 55 s | 40 s | No response |
| virtual | 3 GiB | 200 | 55 s | 45 s | Serves |
| 200 platform | 384 MiB | 100 | 45 s | 5 s | Serves |

A server that stays down is worse than one that recovers, so the setting was reverted.

**Fix.** A thread that has waited 1 s for a command with an idempotency key needs a permit, of which the example has half as many as threads. Without one, its client gets 500, which it repeats anyway.
The command goes on without a thread. The other 100 threads should then suffice for 100 such commands per second, which was not measured.

**The callee's server** cannot refuse a call that waits for a third service, because that would interrupt the request. `EmbeddedShard.callAsync` lets it wait without a thread: in `EmbeddedAsyncCallTest`, one thread serves 20 such calls.
A server that keeps to `call` can still fill its pool. The heap of many asynchronous requests was not measured.

**Test.** `SpringServicesTest.respondsWhileSalesWaitForAnOutageOfSellers`. Its servers have 4 threads, and a servlet filter blocks the callee.

**Expected failure.** `EmbeddedAsyncCallTest.blockingCallFreesItsThreadDuringTheOutage`.
