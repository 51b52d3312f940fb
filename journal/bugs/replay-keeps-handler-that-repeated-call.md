# A replay keeps a handler that saw an external outage and repeated the call

**Open. Found by** a model-written test of the fix that keeps requests whose HTTP call was only repeated.

**Symptom.** A handler catches the failure of `callExternal`, and sends the same request again. A replay reruns it with the recorded failure and response, instead of stopping it with `call_interrupted`. The values were right in the test.

**Cause.** `Original.isRepeated` takes any next request with an equal digest for the SDK's repetition. The rule is right, and the product is wrong: a request that saw a call fail must stop.

**Fix.** None was tried, for lack of time. The record must say whether the handler got the failure. Testing for operations between the two calls is not enough, since a handler can note the failure in a local variable.

**Test.** `ExternalCallTest.replayStopsAHandlerThatRepeatedAFailedCall` is expected to fail.
