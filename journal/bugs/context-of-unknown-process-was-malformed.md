# The context of a process that was not known yet counted as malformed

- **Found by** the model-written report `clients`: 100 of 100 children failed with 400 while their HTTP server had just restarted.
- **Cause.** A joined process is known only from the placement. `ContextTickets` took an unknown node for a forged header, on both ends.
- **Fix.** A well-formed header of an unknown process gets `UNAVAILABLE`, on which a child waits.
- **Cost.** A forged header that names a process id that is not in use gets 503, not 400.
- **Test.** `ResumedRequestsTest.contextOfAProcessThatIsNotKnownYetIsAnOutage`.
