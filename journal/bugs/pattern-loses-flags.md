# A `Pattern` lost its flags

**Found by** a model tester, on real processes.

**Symptom.** A stored or passed `Pattern` with `CASE_INSENSITIVE` got status 200, and its copy no longer matched.

**Cause.** `ReadBackComparison` took two objects of a JDK class without `equals` for the same.
A probe of about 50 JDK classes found the same loss in `Random`, `SplittableRandom`, `ThreadLocal` and an exception's cause, and for calls in `CRC32`, `StringWriter` and `CompletableFuture`.

**Fix.** Such objects differ, unless their class has no fields or their Java serializations are equal.
Exceptions are compared by message and cause. In a helper field of a passed class, only a `Pattern` is compared. See [the first attempt](lossless-values-are-refused.md), which refused more.

**Rejected.** Comparing `Pattern.flags()`: it returns the flags at the end of the expression, so `spam(?-i)` has 0 with and without `CASE_INSENSITIVE`.

**Cost.** These values get 422, and a replay stops the earlier requests that had them.

**Test.** `JdkValueTest`.

## What is left

A copy that is equal still passes. So an `XMLGregorianCalendar` reads back in UTC, a `QName` without its prefix, and a `ByteBuffer` as its remaining bytes, in big-endian order.

No fix was tried. Keeping that state needs another stored format for each class. Refusing these values would fail commands, and stop replays, of services that rely only on their `equals`.

Three tests of `JdkValueTest` are expected to fail.
