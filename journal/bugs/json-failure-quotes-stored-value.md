# A 422 quoted a stored value to the client

- **Found by** a model-written test of the clients.
- **Cause.** If a stored value or an internal call's input did not fit its type, the response had Jackson's message, which can quote the value or a constructor's exception.
- **Fix.** The response has the kind of failure and its JSON pointer. For a stored value, the server's log has the rest. A client's own input keeps the full message.
- **The fix was incomplete,** as a model's reading of the code found: the pointer had the value's map keys. It now has `*` for each name that is no property of a class.
- **Cost.** None.
- **Test.** `ServiceHostTest.failureOmitsTheTextOfAValueThatDoesNotFitItsType` and `failureOmitsTheMapKeysOfAValueThatDoesNotFitItsType`.
