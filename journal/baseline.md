# The baseline

The tag `baseline` is the first complete version. Later versions are measured against it, alternately and on the same machine:

```sh
bin/untaint bench --profile profiles/medium.yaml --output result.json
```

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
