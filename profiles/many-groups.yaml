# A replay on 24 log groups, for one machine with 16 cores and 30 GiB. It shows what coordination costs per rerun.
seed: 12
cluster:
  services: 12
  log_groups: 24
  default_shards: 3
  shards: {config: 1, ledger: 5}
  # The optimizing compilers of 108 processes would take more CPU than the replay, and full collections cause elections.
  service_jvm_options: [-Xms384m, -Xmx384m, -Xmn16m, -XX:+UseTransparentHugePages, -XX:TieredStopAtLevel=1,
    -XX:ActiveProcessorCount=1]
  # SweeperThreshold: the serial collector would run a full collection for every 5 to 7 MB of compiled code.
  log_jvm_options: [-Duntaint.scrubDelaySeconds=3600, -Xms3g, -Xmx3g, -Xmn16m, -XX:MaxTenuringThreshold=1,
    -XX:+UseSerialGC, -XX:SweeperThreshold=100, -XX:+UseTransparentHugePages, -XX:TieredStopAtLevel=1,
    -XX:ActiveProcessorCount=1]
population:
  sellers: 4000
  listings_per_seller: 10
  buyers: 50000
  supporting_keys: 250
traffic:
  requests_per_second: 40
  generator_threads: 1
  query_share: 0.8
  config_read_share: 0.3
  key_skew: 0.6
  catalog_skew: 1.2
  calls: {mean: 10, median: 6, p99: 60, usual_depth: 3, max_depth: 13, deep_share: 0.1}
  query_weights: {view_prices: 30, view_listing: 50, view_account: 10, view_dashboard: 10}
  command_weights:
    checkout: 50
    reprice: 16
    save_listing: 12
    request_payout: 10
    grant_points: 8
    set_address: 3.4
    open_dispute: 0.5
    set_payout_rate: 0.09
    set_setting: 0.01
history:
  commands: 400000
  concurrency: 9000
  generated: true
  commands_per_second: 450
  later_commands: 0
  distinct_queries: 2000
attack:
  payout_rates: 900
  loyalty_balances: 280
  config_writes: 1
  config_field: dispute_window_days
  start_share: 0.02
  end_share: 0.98
repair: {mode: replay}
timing:
  warmup_seconds: 15
  baseline_seconds: 2
  lead_in_seconds: 6
  cooldown_seconds: 1
  repair_timeout_seconds: 300
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 1000, down_millis: 3000}
