# Refusals occupy the shard's event loop

**Found by** the independent check. A model-run tester measured 56 to 62% of the capacity at three times that load.

**Cause.** The loop that runs the handlers also accepted connections, and read and answered each refused request. Its handlers got a quarter of its time.
The young generation stayed at 10 MB until 512 MiB had been promoted, so collections took up to another 45%.

**Fix.** The connections have an event loop of their own, and a young generation that is collected often grows at once. [Backpressure](../backpressure.md#an-event-loop-for-the-connections) has the figures, and what is left.

**Cost.** One more thread per service process, and two hand-offs per HTTP request. A busy process with the default options has up to four early full collections, of 0.1 to 0.35 s each on a busy machine.

**Tests.** `IngressTest.readsAndAnswersRequestsWhileTheShardIsBusy`, `SerialHeapLimiterTest.growsAYoungGenerationThatIsCollectedOften`.
