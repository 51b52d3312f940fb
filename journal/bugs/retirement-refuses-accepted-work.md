# A retirement refused work that it had accepted

**Found by** a model-written test. A repeated `Idempotency-Key` of a committed command got 400. A child that was sent before the retirement debited one key, its call to another key of its service was refused, and no list had it.

**Cause.** The ingress refused the command before the owner had read its journal. `OutgoingCalls.findOwner` refuses each new call to a retired service, also from a request that this service has let start.

**Fix.** Partly. A keyed command goes to its owner. It gets its stored response, 500 if it may have run without ending, and else 400.
Still open: the child's call is refused. To allow it, the live call, the rerun and the oracle must change together, and a rerun must know which rule held at its time. That was not attempted.

**Test.** `RetirementTest.repeatedCommandGetsItsResponse`, and the expected failure `sentChildCanCallItsOwnService`.

**Cost.** While a retired service's shard has no owner, a keyed command gets the error of an outage instead of 400.
