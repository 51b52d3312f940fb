# A consequence that had failed once was dropped without a row

**Found by** a model tester, on real processes.

**Symptom.** A message's first delivery gets 422. A removal undoes its emitter, and with it that command. The message is delivered again with the same `Idempotency-Key`, gets 409, and is dropped.
After a revert, the effect is `unchanged`, the credit is missing, and no row is open.

**Cause.** A failed command [gets no row](failed-redelivery-counts-as-restored.md), since its consumer keeps the message. That ends with the 409.
But this 409 comes from the lookup of the key's run, and only the lookup of the cause recorded a refusal.

**Fix.** The repetition of a failed and undone consequence records a `ConsequenceRefused` before its response. Any other undone run has a row already, unless a selector has matched it.

Running the command anew was rejected: a revert restores the failed run with its committed steps, so the key would have two runs.

**Limit.** A row needs a repair that pairs the effect. If a repair removes only the consequence, as for a forged field that it has read, the command is among that repair's removed requests, like any other.

**Cost.** One commit before such a 409.

**Test.** `RedeliveryTest.repetitionOfAFailedAndUndoneDeliveryIsARefusal`.
