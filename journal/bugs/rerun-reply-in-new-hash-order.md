# After a restart, a callee's rerun replied in another hash order

**Found by** a model tester, on real processes.

**Symptom.** A callee read a forged fee, and replied with an unchanged `HashMap<Currency, Long>`. After a restart, a replay stopped a sale that had called it over HTTP, and listed another sale's equal response as changed.

**Cause.** Only a callee with an idempotency key has its output in its own record. Any other could not give a rerun with an equal output the recorded bytes.

**Fix.** The binding [carries the recorded reply](set-hides-reordered-list.md), which the callee treats as its recorded output. A reply that really changes has the order of the present JVM, as it would live.

**Test.** `ReplayedReplyOrderTest`.
