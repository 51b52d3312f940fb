# A request that moved to the key of a refused call needed no confirmation

**Found by** the simulator: `bin/simulate --all-repairs --causes --scale membership`, in 1 of 200 new seeds.

**Symptom.** A rerun dropped a `send` to one key, and called another key of that handler while its service was retired. The replay committed without `allow_moved_requests`, and did not list the request as moved.

**Cause.** Each callee reports its own key as lost or gained. A call that its caller's shard refuses has no callee.

**Fix.** The caller adds the targets of such calls (`MovedRequests.addRejectedCalls`).

**Cost.** One pass over the calls of each rerun.

**Test.** `RetirementTest.requestMovesToOrFromTheKeyOfARefusedCall`.
