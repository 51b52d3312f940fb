# A resumed handler got another HTTP result

**Found by** the model-written report `clients`. After a graceful restart, two deterministic children were listed as diverged. One iterated over the map that
`callOverHttp` had returned, and the other caught its `HandlerFailedException`.

**Cause.** The record had the map sorted, and every `UntaintException` only by its code.

**Fix.** Maps are recorded in their order. A result that is a record reaches the first run as its decoded copy, so its sets have one order. The two subclasses of the API have events
of their own. A service's own subclass cannot be restored, and stops a resumed call like any other exception.

**Cost.** Two new tags of `ExchangeEvent`, and one more parse of a record.

**Test.** `ResumedRequestsTest.childResumesWithTheOrderAndTheExceptionsOfItsHttpCalls`.
