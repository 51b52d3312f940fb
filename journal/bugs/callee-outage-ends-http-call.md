# An outage of a callee left requests with a `callOverHttp` half done

**Found by** a model-written test of the clients, on real processes.

**Symptom.** A transfer credited over HTTP while the callee's log group had no majority. After 10 s for a command with an idempotency key, and 30 s for a child request, it was `interrupted` for good.
The credit ran after the outage, and the debit never.

**Cause.** No attempt can continue an HTTP call that has ended without a result, yet three timeouts ended it while its joined call still waited: the keyed command's for its callee,
the caller's for the response, and the server's for the joined call.

**Fix.** In a resumable request, the time of a joined call no longer counts towards the response's timeout, and the caller restarts the server's timeout every 15 s.
A keyed command in an HTTP call waits 5 minutes for a command callee, and since a later fix also for a query after it, whose 503 after 10 s had interrupted the request in the same way.

**Open.** A longer outage still interrupts a keyed command. Its wait has a limit because only child requests have one on the attempts of a step that always times out.
Each such request is listed.

A timeout of the application's own HTTP client also interrupts the request. That is a documented exception: the application has ended the call, and it is never sent again.

**Cost.** The server's thread and connection stay occupied during the outage, and so does the first attempt of a keyed command, which used to get 500 after 10 s.
In a model-written test, 10 keyed sales per second filled the Spring example's 200 threads in 21 s. That is [open](callee-outage-fills-thread-pool.md).
A keep-alive is a `JoinReply` with a reserved message.

**Tests.** `ExchangeTimeoutTest` and `KeyedExchangeTest`, whose `outlastsAnOutageOfMoreThanFiveMinutes` is expected to fail.
