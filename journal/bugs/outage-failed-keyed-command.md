# A short outage failed a keyed command for good

- **Found by** the model-written report `clients`, in three forms.
- **Causes and fixes.**
  - An HTTP call found its server down, and the attempt was aborted before the end of the exchange was recorded. The repetition found it open, and stopped. Now a further wait records that
    end. Its event is recorded only if the handler catches the exception, and otherwise the repetition sends the call again.
  - An HTTP client's unchecked exception with an I/O cause counted as an outage only in a child. Now it does in every resumable call, as does a `TimeoutException`.
  - A call in `finally` recorded the failed reply, so each repetition replayed it and was aborted. The handler has acted on the failure, so no repetition can take it back. The command
    now ends, and is listed if it has written.
- **Cost.** A new tag of `ExchangeEvent`; older records replay as before. A keyed handler gets `UntaintException` where it got its HTTP client's exception.
- **Test.** `ResumedRequestsTest.repetitionSendsAnHttpCallAgainThatFoundItsServerDown`, `IdempotencyKeyTest.commandThatRethrowsARecordedOutageEndsAndIsListed`.
