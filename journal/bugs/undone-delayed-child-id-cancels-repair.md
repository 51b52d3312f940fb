# The id of an undone delayed child cancelled a repair

- **Found by** a model-written test on real processes.
- **Symptom.** A selection's warning named an expired sender's child, which had started within the retention and was already undone. With that id in `include`, the repair was `cancelled` as past retention.
- **Cause.** A child counts from its first step, but the tracer read that time only for members of the closure. An undone request does not become one.
- **Fix.** In a search by request id, `MarkedSearch` also passes the start times of matching undone children to `RetentionCheck`. Their replacements started later, so they are retained too.
- **Cost.** The log groups exchange one start time for each such child. No format changes.
- **Tests.** In `DelayedChildTest`: `idOfAnUndoneChildThatStartedWithinTheRetentionSelectsItsReplacement` and `idOfAnUndoneChildThatStartedBeforeTheRetentionIsRefused`.
