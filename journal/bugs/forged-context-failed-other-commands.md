# A made-up context failed other clients' commands

- **Found by** the model-written report `clients`: a body of 64 MiB with a made-up `Untaint-Context` left 8 transfers half applied.
- **Cause.** The input went to the node that the header named before any limit was checked. The transport dropped it, and reported that node as lost.
- **Fix.** `ContextTickets.join` checks the limits first, and bounds the input of the calls in progress.
- **Cost.** Beyond 16 MiB in progress in one process, a large call with a context gets 503.
- **Test.** `ResumedRequestsTest.inputBeyondTheLimitIsRefusedBeforeItIsSentToTheNodeOfItsContext`.
