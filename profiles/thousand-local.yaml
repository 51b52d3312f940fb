# The 1,000 service processes of thousand.yaml on one machine with 32 cores and 110 GiB, at low load.
seed: 1
cluster:
  services: 70
  log_groups: 4
  zoned: true
  default_shards: 10
  shards: {gateway: 130, config: 2, catalog: 59, seller: 20, loyalty: 14, inventory: 20, order: 25, payment: 15,
    pricing: 20, ledger: 45, payout: 10, notification: 20, support0: 35, support1: 20, support2: 15}
  # Every MiB of a shard takes a GiB of the machine, so each is sized as on one core.
  service_jvm_options: [-Xms8m, -Xmx128m, -Xmn2m, -XX:MinHeapFreeRatio=15, -XX:MaxHeapFreeRatio=30,
    -XX:TrimNativeHeapInterval=5000, -XX:ActiveProcessorCount=1, -XX:TieredStopAtLevel=1, -XX:ReservedCodeCacheSize=24m,
    -XX:CICompilerCount=1]
  log_jvm_options: [-Xms128m, -Xmx1g, -XX:ActiveProcessorCount=4]
population:
  sellers: 200
  listings_per_seller: 40
  buyers: 20000
traffic:
  requests_per_second: 150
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
  commands: 15000
  concurrency: 200
attack:
  payout_rates: 90
  loyalty_balances: 28
  config_writes: 2
  config_field: dispute_window_days
  start_share: 0.02
  end_share: 0.98
timing:
  ramp_seconds: 15
  warmup_seconds: 30
  baseline_seconds: 10
  lead_in_seconds: 2
  cooldown_seconds: 2
  repair_timeout_seconds: 120
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 1000, down_millis: 3000}
