# Resuming interrupted requests

## Problem

[Links between shards](waiting-children.md) deduplicated a child's calls in memory, so a crash left it half done. So did a pause: in the independent check, 7 s of
one during an unrelated repair left 8 of 2,000 children with a debit and no credit. A client that got 500 could not repeat its command.

## Options

They were compared by reasoning; only the chosen ones were built.

| where a resumed handler gets the values that it read | verdict |
|---|---|
| The log group's history | Needs no further bytes, but a child can wait for longer than the retention. |
| **Its own records, kept in the store** | The store is a function of the stream, so standbys, splits, snapshots and expiry needed no new code. |

| when a callee forgets a call | verdict |
|---|---|
| After a fixed time | A caller that is down for longer runs it twice. |
| When the caller says so | A crash of the caller leaks it, unless that message has an outbox too. |
| Below the caller's oldest open call | One abandoned command retains all later calls for 24 hours. |
| **When the caller answers that it has ended** | The caller keeps no state. One watermark per shard rejects late duplicates. It compares logical timestamps, so a wrong clock only defers an attempt. |

A duplicate attempt waits for the running one and then reads the journal. Attaching it to the running call would save up to 50 ms, and would need its own
cases for containments, splits and epochs.

A command that runs anew must find the effects of its aborted run on every shard, including those of descendants. The history has them, but only after several rounds
across the groups. So each shard indexes the effects of such commands as they are emitted, at two entries each.

## Cost

A resumable request uses no confirmations. These are the commits that it waits for in sequence (`CommitCountTest`):

| shape | without a key | with one |
|---|---|---|
| checkout | 5 | 9 |
| reprice | 2 | 5 |
| request_payout | 4 | 5 |
| 12 reading calls of command handlers | 1 | 27 |

A child pays the same. It now also waits for a step without operations, if that is its call's first or last, or precedes a callee. Otherwise changed code could call another target
under the same call path, unnoticed.

## Result

The pause above ends with 2,000 debits and 2,000 credits. On four service processes, 32 clients repeated commands with keys through 8 SIGKILLs. Each of the 8 steps of a command and its child
ran 4,955 times, for 4,955 acknowledged commands.

## What we got wrong

- A forwarder sent a command with a key again, and passed on the second attempt's 403 or 503, which promise that nothing ran. The simulator found it in 2 of 2,000 seeds.
- A callee replied before a last record without operations was durable. In 1 of 1,000 seeds, a crash lost it, and a late attempt recorded it again, with a timestamp
  after its caller's end. It now waits.
- A callee without the handler answered 400 without a record, and a late attempt ran after a deployment. That failure is now recorded.
- A step without operations called query handlers before it was durable, since those only read. In 1 of 23,000 seeds (3101124, `small`), a failover lost it, and the next attempt recorded it
  after the callees' records, from which it got its replies. Waiting only for the steps that have a record anyway would miss an attempt that takes another path to the same call, as after a timeout.
  So each step before a call is now recorded and durable. That costs one commit for a step that has no operation, is not its call's first, and calls only query handlers. No shape of `CommitCountTest` has one.
- A repeated delivery read a child's spilled marker before the store had the outcome, and the journal after the store had deleted it. The finished child was listed as interrupted
  (seed 3102996, `small`; no failover is needed). An attempt that finds no journal now reads the marker again, since one write changes both.
- A call that had ever used `callOverHttp` delayed a stop for 35 s.
- A changed schedule exposed an older bug: after an accepted loss, a split's new shard could serve from the previous copy. Its fetches now name their copy.
