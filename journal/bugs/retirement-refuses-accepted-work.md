# A retirement refused work that it had accepted

**Found by** a model-written test. A repeated `Idempotency-Key` of a committed command got 400. A child that was sent before the retirement debited one key, its call to another key of its service was refused, and no list had it.

**Cause.** The ingress refused the command before the owner had read its journal. `OutgoingCalls.findOwner` refuses each new call to a retired service, also from a request that this service has let start.

**Fix.** Partly. A keyed command goes to its owner. It gets its stored response, 500 if it may have run without ending, and else 400.
A retirement no longer applies to a call from the service itself, live, in a rerun and in the oracle. A call that an earlier release has refused has that in its caller's record, and stays refused.
A rerun's new call gets the new rule whatever its time: the old one would only leave the request half done.

Still open: the child's `send` to its service is refused, and so is a call that returns to it through another service. Accepting sends would keep a recurring job running for ever.
Such a child is listed as interrupted. A repeated delivery gets only the outcome in the child's marker, so that has `UNAVAILABLE`. Its step keeps `INVALID_REQUEST`, which a replay must reproduce.
Listing it at the receiver was rejected, since the list and its dismissals belong to senders. A handler that replaces the refusal by an error of its own is not listed.

**Test.** `ResumptionInvariant` requires that entry. `RetirementTest.childThatARetirementFailsIsListed`, `repeatedCommandGetsItsResponse`, `sentChildCanCallItsOwnService` and `rerunOfASentChildCanCallItsOwnService`, and the expected failure `sentChildCanSendToItsOwnService`.

**Cost.** While a retired service's shard has no owner, a keyed command gets the error of an outage instead of 400.
