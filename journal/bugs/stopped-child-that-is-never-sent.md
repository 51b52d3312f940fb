# A replay reported a child that no history has as lost

**Found by** a model tester, whose check of the lists failed in 1 of 4 runs under load. An earlier tester had seen its row in `undone` once.

**Symptom.** A sender sends a new child only in the first pass, where the child stops. The second pass lacks another stopped request, so the sender repeats its original.
The child was in `requests`, `stopped` and `undone`, without an input or a time, and counted as a lost honest request.

**Cause.** Every join became a member of the closure. An unsent child without an original has no entry there, but the join took precedence over that rule.

**Fix.** Such a child keeps its join until the repair ends, so the passes are the same. But while it is unsent, and was not sent before the repair, it is no member and has no revision (`RequestTable.findRemoval`).

| option | why not |
|---|---|
| Keep it in the closure, and hide it from the lists and counts | It would stay removed. A later repair whose corrected history sends it would omit it, and no list of either repair would have it. Now that repair runs it, or lists its stop. |
| Keep it in the lists, with the input of the pass that stopped it | An operator would enter a request that nobody has made. |

**What is left.** A child that stops after its first step has steps in its pass. If only their removal makes another request stop in the next pass, the report lists that stop but not the child behind it.
The oracle would call such a stop unjustified. That did not occur in 10,000 seeds of `ReplayPropertyTest`.

**Test.** `ReplayChildCasesTest.stoppedChildThatOnlyAnEarlierPassSendsIsNoMember`, also for a resubmit and for a later replay that sends the child.
