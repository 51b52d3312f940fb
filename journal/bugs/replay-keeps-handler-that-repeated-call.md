# A replay kept a handler that saw an external outage and repeated the call

**Found by** a model-run tester of the fix that keeps requests whose HTTP call was only repeated.

**Symptom.** A handler catches the failure of `callExternal`, and sends the same request again. A replay reran it with the recorded failure and response, instead of stopping it with `call_interrupted`.

**Cause.** `Original.isRepeated` took any next request with an equal digest for the SDK's repetition. All waits of a `callOverHttp` have one digest, so any second exchange counted too.

**Fix.** We had expected that the record must say whether the handler got the failure. But that follows from the outcome and from whether the request is a child, so existing records suffice.
The SDK and the engine now share that rule (`Await.isRepeatedAfter`). The SDK repeats an exchange after a handover has deferred it, and when a keyed command resumes after an outage of its server.
The first fix [overlooked the second case](replay-stops-repeated-http-call.md).

**Cost.** None.

**Test.** `ExternalCallTest.replayStopsAHandlerThatRepeatedAFailedCall`.
