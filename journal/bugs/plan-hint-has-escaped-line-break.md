# `repair plan` suggested a command with an escaped line break

**Found by** a model-written test on real processes.

**Symptom.** For a kept plan without requests, the suggested `repair apply` ended in `1\u000aIf the selector is wrong`, and could not be copied.

**Cause.** An earlier fix put a line break in an error message, whose control characters are escaped. Its test checked only substrings.

**Fix.** Each suggestion is printed as a line of its own.

**Cost.** None.

**Test.** `RetentionTest.planWithoutRequestsCancelsThePendingEffectOfAnExpiredRequest`, in `cli`.
