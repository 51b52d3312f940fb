# Missing code became a rerun's failure

- **Found by** model-written tests on real processes. A new call to a removed handler, a new emit of a removed type, or a reply that a rolled-back version could not parse failed the rerun halfway.
  A debit stayed without its credit, the plan said "0 lost", and a resubmit had nothing to restore.
- **Cause.** The executor returned what a live call would get. Only a stored enum constant, and a call with a record, had a stop.
- **Fix.** A step stops as `not_reproducible` if it needs a handler, an effect type or an operation that the code lacks, or cannot parse a value that its original did not meet, whatever the handler catches.
  It is a stop of that step, not an obstacle of the request, so a call that was made only on a wrong prediction removes nothing. The processes' digests now cover effect types.
- **Left.** A limit that has been lowered since still fails a rerun: the history has no limits.
- **Cost.** A rerun that reads a value of another type is removed and listed, where it used to fail.
- **Tests.** `ReplayVersionTest.newCallToARemovedHandlerStopsItsRequestUntilAResubmit`, and `ReplayedHandlersTest.missingCodeStopsTheCallInsteadOfFailingIt`.
