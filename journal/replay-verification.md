# Verifying a replay in slices

This entry is model-written.

**Problem.** `ScopedReplayOracle` had a log of every step of every key in one process: 2 GiB for each million commands, or over 300 GiB for `incident.yaml`.
A removal's slices need almost nothing from each other. A replay's do, since a rerun reads one key and writes another.

## Options

| option | result |
|---|---|
| Give the serial pass the whole logs of the keys that the reported requests touch | Not built. Those are the fee counter and nearly all supporting keys, by estimate half of all steps. |
| Give it the recorded value before each reported step | Not built. That cannot say what a corrected value becomes under the other requests' writes, and a rerun may read at another timestamp. |
| Ask the slice at each access | Not built: tens of millions of round trips, one after another. |
| Run the pass in parallel, by seller, and check the merged result | Not built. It needs the slices to check each rerun's observations, and a serial fallback for wrong partitions. It is the next step if the pass must be faster. |
| **Runs of combined writes, and a query for the rest** | Chosen. |

A slice combines the other requests' writes between two reported steps of a key into a run: the last `set`, the sum of the adds, and each `apply`. A rerun with
its original's keys and timestamps only meets the ends of runs. Any other access asks the slice to split one run, which has at most 64 KiB of steps. In the
runs below that happened 0 to 90 times. The slices then get the last pass's writes, and check all other steps against them, as the single process did.

The whole-history verifier is gone. A loaded history has one slice for each group, in the process of `bench`.

Two checks span slices:

- **Attempts.** The record of an attempt has no key, so no slice can tell that an attempt lacks an emit. The count and a 64-bit hash sum of all attempts must equal those
  of the attempted emits. A violation no longer names the effect.
- **Money.** A sale's rate and its price are in two services. Shipping 81 million rates was not tried. In the order of their ids, a seller's sales change their
  rate only a few times, so those changes go to the slice of the seller's ledger.

## Passes

Stops come from live traffic, and in small runs nearly each had a pass of its own: 9 stops had 6. Each pass ran all reported requests again, which would
take minutes each at full size. The passes now share the prefix up to the last moment at which no reported request runs and none has stopped. A generated
history is serial, so that is about its end. A loaded history may have no such moment, and then gains nothing. The gain was not measured alone.

## Cost

The oracle alone, on generated histories with a heavier attack than the profile's, and a scope that is 12 to 17% larger than the reruns. Each figure is one run, on 4 cores of
a machine with a load average of 70 to 140. The second size got about one core, so compare CPU times.

| commands, steps | scope | slices: CPU per step, live heap per step | export, compressed | `bench`: reading it, CPU | the pass: CPU, wall time | live heap after the pass |
|---|---|---|---|---|---|---|
| 1 million, 9.8 million | 142,585 | 3.9 µs, 65 B | 47 MiB | 8 s | 24 s, 12 s | 0.41 GiB |
| 3 million, 29.3 million | 703,054 | 3.2 µs, 66 B | 234 MiB | 32 s | 109 s, 100 s | 2.03 GiB |

So 2 million requests need about 6 GiB, and 300 s of CPU. Over half of that is on the pass's one thread, and a quarter of that thread's samples are lookups of keys and fields.
Replacing streams by loops, and caching the last key, took the thread from 810 samples to 530. The two profiles had different heap options, so the gain is not isolated.
`-XX:+UseParallelGC` changed nothing.

## What the first runs found

All were errors of the benchmark, or hazards for it. The product's results were right.

- The check of `rerun_requests` counted new children, and the status does not: 3,704 against 3,702.
- A held emit of a new child was compared by request id, and the oracle derives other ids than the cluster. This was found by reading.
- Each page of the history is an audit entry, and so a call to the coordinator. Pages were encoded on virtual threads, so four of them left a 4-core coordinator no
  carrier. Local runs logged `the metadata group did not answer` while slices were read. Pages now have platform threads. The earlier run at full size preceded that audit entry.
- A slice whose replica was down retried it for 5 minutes, and a restarted replica could be read before it had caught up. `bench` now probes the replicas first.

## Runs

`incident-local.yaml` with `repair.mode=replay`, 12 to 14 services and a small population, on the same 4 cores. The rows with "no drain" had a build whose drain timeout was 0, so that the cutover aborts requests.

| commands | faults | reruns | stops, passes | queries | result |
|---|---|---|---|---|---|
| 300,000 | | 12,424 | 0, 0 | 0 | verified |
| 30,000 | a log leader and 6 service processes killed | 3,702 | 9, 6 | 21 | **rejected** by the wrong count above, and by no other check |
| 10,000 | 7 service processes killed | 5,737 | 3, 3 | 90 | verified |
| 10,000 | 12 killed, 1,200 requests/s | | | | the repair timed out after 150 s |
| 3,000 | no drain, 600 requests/s | | | | the repair timed out after 150 s |
| 2,000, three seeds | no drain, 200 to 300 requests/s | 1,499; 1,671; 1,851 | 3, 3; 3, 3; 4, 4 | 0; 1; 0 | verified |

A removal of 7,306 requests was verified in 4 slices after a zone had been killed.

## At full size

[The replay of `incident.yaml`](full-size.md), on `4b9479b2`, was verified in 386 s, which **misses** the aim of 5 minutes. It had 1.66 billion steps, 1,484,944 reruns, and 72 stops in 33 passes.

| stage | seconds | CPU of `bench`, s |
|---|---|---|
| read the lists | 8 | 22 |
| 72 slices read the history, and export 999 MiB | 181 | 165 |
| the prefix and the passes, with 1,216 queries | 176 | 633 |
| responses, effects, all other steps, 244 million keys, money | 20 | 31 |

`bench` had at most 12.4 GiB of heap in use after any stage. That build skipped the check of attack-free money once a request had stopped. Its result has 2 wrong sellers,
against 4,391 without the repair, so it meets the present bound of one for each stop.

Neither long stage was profiled there. The removal's slices took 242 s, and 171 s in the first run at full size. Each replica decodes all records of its group to export a third,
so filtering by key before decoding is the first thing to try.
