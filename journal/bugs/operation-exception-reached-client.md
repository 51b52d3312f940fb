# An operation's exception reached the client

- **Found by** the model-written report `clients`: a 422 quoted a stored account number from a `NumberFormatException`.
- **Cause.** `StepExecutor.applyOperation` appended the exception to the message.
- **Fix.** The message names only its class, as for a handler. It costs nothing.
- **Test.** `StepLimitsTest.messageOfAnOperationsExceptionIsNotInTheResponse`.
