# As full.yaml, but the forged configuration field is the one that 30% of requests read: at least 20,000,000 tainted.
seed: 1
cluster:
  services: 70
  log_groups: 4
  default_shards: 1
  shards: {gateway: 8, catalog: 3, ledger: 3, inventory: 2, order: 2, seller: 2, notification: 2, support0: 2}
  service_jvm_options: [-Xms128m, -XX:+UseTransparentHugePages, -XX:CICompilerCount=2]
  log_jvm_options: [-Xms1g, -Xmx8g, -XX:+UseTransparentHugePages]
population:
  sellers: 6000
  listings_per_seller: 40
  buyers: 1000000
traffic:
  requests_per_second: 45000
  generator_threads: 4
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
  commands: 36000000
  concurrency: 2000
attack:
  payout_rates: 4500
  loyalty_balances: 1440
  config_writes: 60
  config_field: terms_version
  start_share: 0.02
  end_share: 0.98
timing:
  warmup_seconds: 50
  baseline_seconds: 20
  lead_in_seconds: 5
  cooldown_seconds: 3
  repair_timeout_seconds: 900
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 1000, down_millis: 3000}
