# A proxy's retry left a request half done and unlisted

**Found by** a model's reading of `callOverHttp`, and confirmed by the test below.

**Symptom.** A proxy loses a response and retries. The retry gets 400, since the command has run. A child or a command with an idempotency key then failed, and was not listed.

**Cause.** The HTTP client's exception for the 400 counted as the handler's own failure.

**Fix.** If an exchange of such a request has refused a retry and then fails, the handler gets `OUTCOME_UNKNOWN`, as for a lost response. The request is listed as interrupted.

**Failed attempts.** None.

**Cost.** A server that itself runs one command twice with a header, and answers with the error, now interrupts such a request too.

**Test.** `RetriedHttpCallTest`.
