# Reconcilers held calls for as long as all of them took

**Found by** a model-run tester, with `medium.yaml` and 500,000 commands: the longest hold was 1.5 s. The quadratic case was found while fixing that.

**Symptom.** After the activation, a call waits for the reconcilers of its key. With 12,600 of them on 700 keys, the calls that the fence had held waited until nearly all had run.
With 100,000 on 5,000 keys the shard needed 33 s, and refused commands.

**Cause.**

- The key of each newly waiting call went to the front of the queue. Under steady traffic, the oldest calls were therefore served last.
- The end of each key's reconcilers, and each acknowledgement of the log, checked all waiting calls again. That was 89% of the event loop's time in the large case. Each new waiter also copied the queues of decisions.
- The codecs of pairings were generated at their first use, on the shard and on each log node.
- `longest_hold_millis` left out the calls that arrived after the activation, although they waited just as long. The concurrency limiter took that wait for overload.

**Fix.** Keys are served in the order of their first waiting call (`EffectPairer`), with a turn of 4,096 decisions, so that one huge key blocks no other. Calls wait per key (`Reconciliations`).
A batch of reconcilers ends the pacer's slice, and a waiting call no longer starts the large sweep. The codecs are generated at start-up. These waits count as holds.

**Cost.** A process generates about 15 more codecs when it starts. For the same run, `longest_hold_millis` and `calls_held` can now be higher than before, since they count more waits.

**Test.** `ReconcilerHoldTest`. The figures are in [the journal](../reconcilers-and-slow-shards.md).

**Expected failure.** `callOfAKeyWithOneReconcilerDoesNotWaitForThousandsOfOtherKeys`: that call still waits for 1,799 reconcilers, nearly all of earlier calls' keys.
