# Replays in the benchmark

**Problem.** A replay's figures count only if it is verified, and `distributed.yaml` has 104 million steps. And Tamberlo is modelled as the docs advise, so it
says nothing about the applications that need a replay most. [Performance](../docs/performance.md#replay-under-load) has the figures.

## Verifying 100 million steps

| option | result |
|---|---|
| `ReplayOracle` as it is | Not run. It decodes every step three times on one thread, and keeps the call trees of all reruns: by estimate, 15 minutes and 16 GB for those trees. |
| One oracle per seller | Not built. The fee counter and the supporting services connect all sellers, so it needs a global check anyway. |
| **Serial passes over the reported requests only** | Chosen: `ScopedReplayOracle`. Each key has an encoded log of all its steps, which a pass applies up to its present timestamp. A step outside the scope must observe the same in both histories, so the report is not trusted. |

Originals are reproduced on other threads. The claimed stops determine R of every pass, so three passes run at once.

On `medium.yaml` (11.6 million steps, 199,000 reruns), the export from 2 groups takes 23 to 30 s and the pass 18 to 20 s. A generated history of 9.5 million steps
had 0.72 GB of live heap during the pass. So `distributed.yaml` should need about 10 GB and 5 to 7 minutes. That is an extrapolation.

Limits: only the last pass checks the steps outside the scope, so a stop that needs a passing difference in a request which is finally unchanged would be rejected.
Tamberlo's effects stay in the shard's process, so the shards' records of attempts stand in for a sink. No benchmark run has had a stop yet; only unit tests cover those.

The first check of transfers was wrong: a seller's `paid_out` exceeded the attempted transfers by 34,918 cents. A payout that had found an empty balance now
had one, and its transfer was `held`. The check now counts held transfers.

## The ordinary style

It is verified from outside, by arithmetic on the clients' records and a real HTTP sink, so it would also show an error that the engine and the oracle share.
A removal fails that audit. What the application needs:

- **A pinned counter.** Buyers have their order numbers.
- **A reconciler that sends.** It cannot read, so a child request updates the JSON record.
- **Retries under the same `Idempotency-Key`.** With only the application's own key, a replay would remove a first attempt that failed midway, and the pin would stop a retry that depends on it.
- **A retry after 409.** In one run at a load average above 50, 43 checkouts outlasted three drains, and the cutover aborted them. They were not acknowledged, and run
  anew. They count as removed requests, and leave gaps in the numbers. Three later runs on 4 cores, with 300 sellers per payout run, had 1 to 3 removed requests each, and passed.
- **Effects on a key that a new run shares.** Pairing is per key, and a new run takes a new number. So the confirmation is emitted on the buyer's key, not on the order's.

## Speed

A replay of `medium.yaml` misses its target by a factor of 3. Its first round takes 30 to 42 s, the second 5 to 7 s, and the third about 1 s.
[The engine's journal](replay-engine.md#speed) has the profile.

The payouts' reconciler also runs in a removal, once per removed transfer. With it, the removal took 5.3 s and held calls for 1 to 1.9 s. An earlier commit without
it took 3.4 s and 70 ms. These were not alternating runs, so the cause is probable and not isolated. `repair.reconcile_payouts=false` gives the earlier workload.

## The demo

On 2 busy cores, a replay of the earlier demo (6,000 commands, 300 requests/s) took 37 s, and its removal 3 s. So the demo has 1,500 commands and 60 requests/s.
Run side by side, once, the earlier and the present demo each took 49 s.
