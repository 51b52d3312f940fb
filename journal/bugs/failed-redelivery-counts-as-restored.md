# A redelivery whose handler failed counted as a restoration

**Found by** a model-run tester, on real processes.

**Symptom.** A consequence gets 409, and the removal is reverted. The topic delivers the message again, and the handler fails with 422. An unsigned `missing_consequence` row closed.
A signed one opened as `restored`, so the operator reversed the credit that they had sent. Both balances ended at 0 instead of 99.

**Cause.** `MissingConsequences` took each first record of a consequence as a delivery, whatever its outcome.

**First fix.** `f8538aeb` ignored a command that fails in its first step. One that failed after a call, or was aborted, still counted, and so did one that failed only in a replay.

**Fix.** One rule replaces that filter: a history has a message exactly if one of its deliveries is not removed and succeeds in it. The outcome is that of the root call's last step, or of its last revision.

| delivery | makes up for a row | gets a row |
|---|---|---|
| succeeds | yes | once a repair removes it, or makes it fail |
| fails live, in any step | no | no: its consumer has got the failure, and keeps the message |
| is running or aborted, or has an unknown outcome | no | once a repair removes it, since its consumer may then get 409 |

The reported case of a command that succeeds only in a replay cannot occur: a replay stops a client's failed request instead of rerunning it.

`ConsequenceWatcher` also watches the unfinished deliveries of open rows, since their last step has no cause. A retained `ConsequenceExpired` has the outcomes among its causes, so no format changes.

**Limit.** A command that fails may have committed earlier steps, also in another group, which the group that lists the row cannot see. Its row is then [uncertain](row-repeats-committed-credit.md).

**Cost.** One lookup for each delivery with several steps that a row concerns. After a replay, a worklist with unchanged effects and the expiry read the revisions of each key that has an earlier consequence.

**Tests.** `MissedBookingTest.failedRedeliveryLeavesTheRowOfAMissingConsequenceUnchanged` and `rowOfAMissingConsequenceFollowsTheOutcomeOfARedeliveryWithACall`, and `RedeliveryTest`.
In random runs, `MissingConsequenceInvariant` compares the missing messages with the oracle's history.
