# The demo: small.yaml with a replay, a shorter history and less traffic.
seed: 1
cluster:
  services: 12
  log_groups: 1
  default_shards: 1
  shards: {}
  service_jvm_options: [-XX:TieredStopAtLevel=1]
  log_jvm_options: [-XX:TieredStopAtLevel=1]
population:
  sellers: 16
  listings_per_seller: 20
  buyers: 3000
traffic:
  requests_per_second: 60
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
  commands: 1500
  concurrency: 100
attack:
  payout_rates: 45
  loyalty_balances: 14
  config_writes: 1
  config_field: dispute_window_days
  start_share: 0.02
  end_share: 0.3
repair: {mode: replay}
timing:
  warmup_seconds: 1
  baseline_seconds: 2
  lead_in_seconds: 1
  cooldown_seconds: 1
  repair_timeout_seconds: 60
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 50, down_millis: 3000}
