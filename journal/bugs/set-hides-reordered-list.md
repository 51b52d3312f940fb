# A set in an output hid that a list's order had changed

**Found by** a model's review of [the fix for hash orders](output-order-stops-replay.md).

**Symptom.** Code that ranked a list differently counted as reproducing a call, if the output also had a set. The replay ran it again instead of stopping and listing the request.

**Cause.** A record does not say which arrays are sets, and a callee had only a digest of its reply. So one flag turned off the order of all arrays.

**Fix.** The run's own value says where its sets are. `OutputDigests` ignores the order of the recorded arrays at those paths only.
A binding carries the caller's recorded reply if that has an array of several elements, since no digest can be corrected for paths that are not yet known.
A callee whose rerun has the same output then replies with the recorded bytes, as a root call does.

**Cost.** Such a reply is held twice during a replay, which counts in its memory budget, and is sent with the callee's task.
If one element of a set has a list where another has a set, the elements cannot be paired by their paths. Both orders then count, so a difference stops and lists the request.
So does the order of `Map.values()`, which is no set.

**Tests.** `ReplayedHandlersTest.reproducesAnOutputUpToTheOrderOfItsMembersAndSets`, and `ReplayedReplyOrderTest` for a callee.
