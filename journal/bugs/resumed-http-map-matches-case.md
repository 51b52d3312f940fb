# A resumed HTTP call returned another kind of map

**Found by** a model-written test, on real processes, with one graceful restart.

**Symptom.** A child returned `response.headers().map()` from `callOverHttp`. After the restart it found no `Content-Length` there, and wrote 0 instead of 20, unlisted. A child that had returned a `TreeMap` was interrupted.

**Cause.** Every map was restored as a `LinkedHashMap`. That equals the original and has its order, which was [all that was checked](resumed-http-result-differs.md).

**Fix.** A result that is a map in natural order, or that ignores case, is recorded as such, and restored as a `TreeMap`. A result that would lose a nested map of the second kind, or its order, is not recorded, so the request stops and is listed.
Other comparators are not restored, and `docs/resumption.md` names the classes that a resumed handler gets.

**Cost.** Two more passes over each result, which were not timed. A request with nested or unsorted headers now stops at a resumption, even if it would not have read them, and a graceful stop waits up to 20 s for it.

**Failed attempt.** The first version also stopped a request whose map had a comparator that throws for an unknown key.

**Tests.** `RecordedHttpResultTest`.
