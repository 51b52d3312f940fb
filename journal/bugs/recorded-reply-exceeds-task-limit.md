# A callee's recorded reply pushed its task over the limit

**Found by** a model tester, on real processes. It was a regression of [carrying the recorded reply](rerun-reply-in-new-hash-order.md), and was never released.

**Symptom.** A callee read a forged fee and 3.3 to 4.0 MB of documents, and returned those. A replay stopped its request as `limit_exceeded`.

**Cause.** The task had the documents as observed values, as predictions, and now also as the reply, which together exceeded `TaskItem.MAX_BYTES`.

**Fix.** Such a task omits the reply, and the executor compares the reply's digest. If the output is that large and also has another hash order, its request still stops, and is listed.

**Test.** `ReplayedReplyOrderTest.replyThatDoesNotFitBesideTheCalleesValuesStopsNoRequest`.
