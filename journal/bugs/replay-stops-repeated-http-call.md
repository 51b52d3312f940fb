# A replay removed a keyed command whose HTTP call the SDK had repeated

**Found by** a model-run tester of [an earlier fix](replay-keeps-handler-that-repeated-call.md), which caused it.

**Symptom.** A keyed command writes, and its `callOverHttp` meets an outage that no handler catches. The client repeats the command, and gets 200.
A replay then stopped the request with `call_interrupted`, and removed the acknowledged sale.

**Cause.** `Original.isHiddenFromHandler` assumed that the SDK repeats an exchange only after a handover. But after an `ExchangeEvent.Unavailable`, `ContextTickets.throwUnlessRepeated` waits once more.
If the handler does not catch the failure, that wait's event is never recorded. The next attempt gets `LOST` there, and repeats the exchange.

**Fix.** A `LOST` is hidden if the previous wait has the event `Unavailable`. The engine cannot depend on the SDK, so both take the event's tag from `StepResult.Await`.
Accepting every `LOST` would be wrong: in any other wait, the handler gets it as `OUTCOME_UNKNOWN`.

**Cost.** None. Existing records suffice.

**Test.** `RepeatedExchangeTest.keepsARequestWhoseHttpCallTheSdkRepeatedAfterAnOutage`, which also has three failures that the handler sees.
