# A resumed handler got another HTTP result

**Found by** the model-written report `clients`. After a graceful restart, two deterministic children were listed as diverged. One iterated over the map that
`callOverHttp` had returned, and the other caught its `HandlerFailedException`.

**Cause.** The record had the map sorted, and every `UntaintException` only by its code.

**Fix.** Maps are recorded in their order. A result is recorded only if its copy has the same order. The two subclasses of the API have events
of their own. A service's own subclass cannot be restored, and stops a resumed call like any other exception.

**Failed attempt.** Giving the first run the decoded copy too. A model-written test of the fix showed that a case-insensitive map and a descending set then gave wrong answers without any resumption.

**Cost.** Two new tags of `ExchangeEvent`, and one more encoding of a result.

**Test.** `ResumedRequestsTest.childResumesWithTheOrderAndTheExceptionsOfItsHttpCalls`.
