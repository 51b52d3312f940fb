# The command line rounded decimals

**Found by** the model-written report `libraries`. The API returned `1234567890.123456789012`, and `find request --json` printed `1.2345678901234567E9`. So did the payloads on the worklist.

**Cause.** The clients' mapper read decimals into doubles.

**Fix.** It reads `BigDecimal`, also in the responses of `ServiceClient`. No cost was seen.

**Test.** `AdminClientTest.keepsEveryDigitOfANumber`.
