# The baseline

The tag `baseline` is the first complete version. Later versions are measured against it, alternately and on the same machine:

```sh
bin/untaint bench --profile profiles/medium.yaml --output result.json
```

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
