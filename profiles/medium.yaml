# 70 services on one 32-core machine: 600 forged requests taint about 200,000 of 1,000,000 commands.
seed: 1
cluster:
  services: 70
  log_groups: 2
  default_shards: 1
  shards: {gateway: 3, catalog: 2, ledger: 2}
  # The first touch of memory is slow on virtual machines, and would lengthen collections to hundreds of milliseconds.
  service_jvm_options: [-Xms256m, -Xmn48m, -XX:MaxTenuringThreshold=1, -XX:+AlwaysPreTouch, -XX:+UseTransparentHugePages,
    -XX:CICompilerCount=2]
  log_jvm_options: [-Xms2g, -Xmx2g, -XX:+AlwaysPreTouch, -XX:+UseTransparentHugePages]
population:
  sellers: 700
  listings_per_seller: 40
  buyers: 100000
traffic:
  requests_per_second: 10000
  generator_threads: 2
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
  commands: 1000000
  concurrency: 1000
attack:
  payout_rates: 450
  loyalty_balances: 144
  config_writes: 6
  config_field: dispute_window_days
  start_share: 0.02
  end_share: 0.98
timing:
  warmup_seconds: 15
  baseline_seconds: 20
  lead_in_seconds: 5
  cooldown_seconds: 3
  repair_timeout_seconds: 300
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 200, down_millis: 3000}
