# The baseline

The tag `baseline` is the first complete version. Later versions are measured against it, alternately and on the same machine:

```sh
bin/untaint bench --profile profiles/medium.yaml --output result.json
```

## Against 0.1.0: `full.yaml` with a short history

Release 0.1.0 (`ed70d2c`) alternated with commit `88cccf8`, three runs each, on one idle 32-core AMD EPYC virtual machine, with the command in
[Performance](measurements-to-0.2.md#the-cost-of-tracking). Every run was verified. Figures are the median and the range. Each commit ran its own
`full.yaml`: the workload is the same, but `88cccf8` has larger initial heaps, which it pre-touches.

| member | 0.1.0 | `88cccf8` |
|---|---|---|
| `achieved_rate` | 30,479 (30,473-30,479) | 30,487 (30,487-30,487) |
| `query_p50_millis` | 10.6 (9.8-12.1) | 9.2 (9.1-9.7) |
| `query_p99_millis` | 37 (34-48) | 26 (26-33) |
| `command_p50_millis` | 51 (49-55) | 34 (34-36) |
| `command_p99_millis` | 107 (101-152) | 67 (66-87) |
| `cpu_micros_per_call` | 73.4 (72.7-75.3) | 54.0 (53.0-58.1) |
| `service_cpu_micros_per_call` | 56.7 (56.3-58.3) | 40.1 (39.3-44.0) |
| `log_cpu_micros_per_call` | 16.8 (16.4-17.0) | 13.9 (13.7-14.1) |
| `log_bytes_per_call` | 39.9 (39.5-40.0) | 41.0 (40.6-41.2) |
| responses with 429 before the repair, warm-up included | 26,545 (22,097-28,822) | 5,316 (3,766-7,857) |
| `tainted_requests` | 384,585 (382,493-390,497) | 371,139 (369,576-372,507) |
| `plan_seconds` | 9.8 (9.7-10.8) | 4.3 (4.1-4.6) |
| `repair_seconds` | 20.9 (18.2-21.1) | 7.8 (7.5-7.8) |
| `untainted_throughput_ratio` | 0.84 (0.83-0.92) | 0.999 (0.995-1.000) |
| `worst_window_ratio` | 0.07 (0.05-0.50) | 0.994 (0.962-0.996) |
| `longest_hold_millis` | 1,055 (1,038-1,604) | 116 (93-158) |
| `query_p99_millis_during_repair` | 1,810 (1,211-2,128) | 470 (465-560) |
| `command_p99_millis_during_repair` | 2,413 (2,082-2,914) | 952 (907-1,117) |
| responses with 429 during the repair | 34,670 (11,815-41,301) | 0 |

**The CPU ratio to `--no-tracking` got worse.** One earlier pair of runs for 0.1.0, at 30,000 requests/s, had 73.8 and 71.9 µs per call, a ratio
of 1.03. `88cccf8` uses 41.1 µs without tracking, and its three pairs had ratios of 1.42, 1.30 and 1.27. Both modes became cheaper, the one without
tracking by more. We did not profile the difference in these runs.

## Against 0.1.0: `medium.yaml`

Release 0.1.0 alternated with commit `6567acb` in the same way, each with its own heap options. Every run was verified. The first run of 0.1.0
lost 1% of its CPU time to the host.

| member | 0.1.0 | `6567acb` |
|---|---|---|
| `tainted_requests` | 239,685 (239,487-240,786) | 238,394 (237,937-239,180) |
| `plan_seconds` | 3.8 (3.2-4.1) | 1.6 (1.5-1.6) |
| `repair_seconds` | 7.3 (6.6-7.7) | 3.0 (2.9-3.1) |
| `untainted_throughput_ratio` | 0.990 (0.990-0.992) | 1.000 (1.000-1.000) |
| `worst_window_ratio` | 0.94 (0.93-0.95) | 1.000 (1.000-1.000) |
| `longest_hold_millis` | 747 (714-962) | 67 (56-99) |
| `query_p50_millis` | 3.2 (2.1-3.6) | 4.7 (4.1-5.2) |
| `query_p99_millis` | 10.3 (8.5-11.5) | 13.6 (12.2-15.2) |
| `command_p50_millis` | 20 (18-22) | 22 (20-23) |
| `command_p99_millis` | 46 (44-49) | 44 (41-44) |
| `query_p99_millis_during_repair` | 414 (387-468) | 229 (177-288) |
| `command_p99_millis_during_repair` | 1,245 (1,175-1,289) | 642 (617-815) |
| `cpu_micros_per_call` | 151 (150-162) | 91.7 (90.4-92.6) |
| `log_bytes_per_call` | 37 (37-40) | 38 (36-40) |
| `history_load_seconds` | 63 (59-73) | 62 (62-64) |
| responses with 429 before the repair, warm-up included | 7,053 (6,401-9,293) | 442 (334-645) |

**Queries became slower at this rate**, by 1.5 ms at the median and 3.4 ms at the p99, and the ranges do not overlap. We suspect
[turn pacing](turn-pacing.md), which trades latency for CPU, and did not isolate it.

## `medium.yaml` on an idle machine

The tag is commit `47558bd`. It alternated with commit `5db1800`, three runs each, on one 32-core AMD EPYC virtual machine. Every run was
verified. Figures are the median and the range. The baseline's first run, its worst, also lost 1% of its CPU time to the host.

| member | `baseline` | `5db1800` |
|---|---|---|
| `tainted_requests` | 238,618 (238,503-239,181) | 240,480 (239,963-240,657) |
| `plan_seconds` | 4.5 (4.2-5.6) | 3.6 (3.6-4.2) |
| `repair_seconds` | 10.9 (10.7-13.2) | 7.3 (7.0-8.2) |
| `untainted_throughput_ratio` | 0.88 (0.79-0.91) | 0.986 (0.980-0.989) |
| `worst_window_ratio` | 0.32 (0.06-0.53) | 0.93 (0.84-0.94) |
| `longest_hold_millis` | 1,506 (1,411-1,779) | 833 (730-995) |
| `achieved_rate` | 10,058 (10,057-10,060) | 10,060 (10,057-10,060) |
| `query_p99_millis` | 11.4 (10.5-21.9) | 10.3 (10.0-10.4) |
| `command_p99_millis` | 58 (50-85) | 46 (46-62) |
| `cpu_micros_per_call` | 191 (189-191) | 157 (154-158) |
| `log_bytes_per_call` | 41 (41-42) | 37 (37-37) |
| `history_load_seconds` | 76 (74-87) | 64 (63-66) |
| responses with 429 before the repair, warm-up included | 15% (13-20%) | 1.2% (0.9-1.2%) |

## First verified run of `medium.yaml`

Commit `f52eb7c`, one run, 32 cores and 125 GiB. **Other builds and clusters shared the machine, at a load average of 100 to 170**, so
the sizes hold, but the times, rates and CPU figures are not fit for comparison. Run the tag again for those.

| member | value |
|---|---|
| `verified` | true, over 10,537,701 steps and 1,366,384 keys |
| `marked_requests`, `tainted_requests`, `changed_fields` | 600, 239,084, 257,085 |
| `key_level_suspects` | 1,144,674 |
| `steps_per_member`, `taint_depth` | 8.7, 240 |
| calls per request: mean, median, p99 | 10.0, 6, 60 |
| `log_bytes_per_call` | 35.5 |
| `plan_seconds`, `repair_seconds` | 11.4, 22.9 |
| `untainted_throughput_ratio`, `worst_window_ratio` | 0.84, 0.27 |
| `longest_hold_millis` | 2,717 |
| `offered_rate` | 10,062; 16% of the requests before the repair, warm-up included, got 429 |
| `query_p99_millis`, `command_p99_millis` | 1,622 and 269; during the repair 1,630 and 2,039 |
| `cpu_micros_per_call` | 147, of which 129 in the shards |
| `history_load_seconds` | 138 |

`achieved_rate` is left out: that commit also counted late responses to the warm-up, and reported more than was offered.
