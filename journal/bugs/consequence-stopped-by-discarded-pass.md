# A replay removed a consequence for an emit that only its first pass had changed

**Found by** a model tester, on real processes and without a fault: 21 such stops in 4 of 14 runs under load. `76ec455c` has it too.

**Symptom.** A request that stops has a step before its first difference. Only that step made a later sale differ, in pass 1. The corrected history had the sale as recorded,
but its consequence was removed as `cause_changed`. The seller lost 80, no worklist row asked for it, and a resubmit stopped it again.

**Cause.** All stops of a pass were final, also those that follow only from the steps of a request that the same pass removes.

**Fix.** A consequence is in R only while its root reports the obstacle `CAUSE_CHANGED` (`RequestTable.Status.hasValidJoin`). The root withdraws that when its emit returns, and then runs, or stops for another reason.
A consequence without its emit stops before its first step. So the passes before are the same whether it had joined R or not, and the oracle needs no change.

| option, rejected by reasoning | why not |
|---|---|
| A `missing_consequence` row | The balance stays wrong until an operator sends the command again. |
| Let these stops join only in a pass without others | It costs a pass per round, and the stop that brings the emit back can come in a later round. |
| Restore it in a resubmit | That has the same first pass. |

**Cost.** No further pass, message type or format.

**Tests.** `DiscardedPassTest`. Two of its scenarios fail without the fix. The tester's script now finds the seller's balance after the replay and the resubmit.
800 seeds of `--all-repairs --causes` passed, 200 of them with `--leader-changes`. They have no check of this rule, since the oracle accepts any stop of a pass.

## What is left

Any other stop stays final. So a request that cannot run again is removed, and listed, although it would read its recorded values in the corrected history. That includes one that reads the write of a consequence which returns.
`DiscardedPassTest.requestThatCannotRunAgainStaysIfOnlyTheFirstPassChangesItsRead` is expected to fail. None of these was built:

| option | why not |
|---|---|
| Withdraw these stops likewise | Such a request has steps before its stop, so its join changes the next pass. Stops that follow from its absence would have to be withdrawn too. Passes could cycle, and the oracle could no longer justify R pass by pass. |
| Remove only the earliest stop of each pass | It takes a pass per stop, and does not suffice: the step that causes a stop can precede it, while that step's own request stops later. |
| Remove only the stops that depend on no step of another stopped request | The engine knows the last writer of a value, but not what that depends on. Two requests can each stop for the other's first step, so it would still have to choose. |

If a consequence's emit is lost, returns and is lost again, the report names the first pass that stopped it.

## The oracle misses a returned consequence of a repeated emit

**Found by** the simulator: seed 843013788 on a363b323, with `--all-repairs --causes`. It fails P2 ("which no pass stops"), and so P5 for the effect of that request. **Open**, with no test of its own.

A request emits one payload twice, and pass 1 changes the second emit. The engine stops that effect's consequence, and takes it back in pass 2, when the emit returns.
Without the consequence's write, pass 1 gives another value to a request that cannot run again. That request stays removed and listed, which is the case above.

For a repeated emit, `Causes.PassEmits.stopsRequest` lets the claim decide whether a consequence stops. Since the fix, the claim lacks a consequence that has returned.
So the oracle runs it in pass 1, and cannot justify the other stop. The fix leaves the oracle's passes unchanged only if an emit is unique.

Not attempted: the oracle would have to pair equal emits itself, or get the withdrawn stops with the claim.
