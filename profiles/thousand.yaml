# The incident of full.yaml on 1,000 service processes.
seed: 1
cluster:
  services: 70
  log_groups: 24
  default_shards: 10
  shards: {gateway: 130, config: 2, catalog: 59, seller: 20, loyalty: 14, inventory: 20, order: 25, payment: 15,
    pricing: 20, ledger: 45, payout: 10, notification: 20, support0: 35, support1: 20, support2: 15}
  # A thousand optimizing compilers would take more CPU than the load.
  service_jvm_options: [-Xms192m, -Xmx600m, -Xmn64m, -XX:TieredStopAtLevel=1, -XX:ReservedCodeCacheSize=48m,
    -XX:CICompilerCount=1]
  log_jvm_options: [-Xms4g, -Xmx4g, -XX:+AlwaysPreTouch, -XX:+UseTransparentHugePages]
population:
  sellers: 6000
  listings_per_seller: 40
  buyers: 1000000
traffic:
  requests_per_second: 45000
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
  commands: 10000000
  concurrency: 9000
attack:
  payout_rates: 4500
  loyalty_balances: 1440
  config_writes: 60
  config_field: dispute_window_days
  start_share: 0.02
  end_share: 0.98
timing:
  warmup_seconds: 15
  baseline_seconds: 20
  lead_in_seconds: 5
  cooldown_seconds: 3
  repair_timeout_seconds: 300
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 1000, down_millis: 3000}
