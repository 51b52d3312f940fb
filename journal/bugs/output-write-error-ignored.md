# A command exited with 0 although its output was truncated

**Found by** a model-written test of the operator's tools.

**Symptom.** On a full disk, `repair export 1 worklist > FILE` wrote 95 of 300 rows, without a message. `token create > FILE` lost the token.

**Cause.** `System.out` reports an `IOException` only through `checkError`, which nothing called.

**Fix.** `Main` calls it after every command, prints a message, and exits with 1.

**Cost.** A pipe that closes early, as with `head`, gives that message and status too. The command itself is not undone.

**Test.** `MainTest.failsIfStandardOutputCannotBeWritten`.
