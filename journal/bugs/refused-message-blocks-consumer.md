# One refused message blocked the example's consumer

**Found by** a model-written test.

**Symptom.** A message with another cluster's token stopped all later payouts. A day later, the three before it were credited again.

**Cause.** `PayoutConsumer` threw for every error but 409, and committed only after a whole poll. So it repeated the earlier messages until their idempotency keys had expired.

**Fix.** It commits each message, and moves one that is malformed or gets 400 or 422 to a dead-letter topic. Dropping it would lose a payout whose token is merely too old.

**Cost.** One commit per message. A crash between a credit and its commit, followed by a day's outage, still repeats that one credit.

**Test.** `KafkaAndPostgresTest`.
