# The five-hour incident, cold, on 1,000 service processes in three zones: 6,000 forged requests taint about
# 2,000,000 of 162,000,000 commands.
seed: 1
cluster:
  services: 70
  log_groups: 24
  zoned: true
  default_shards: 6
  shards: {gateway: 133, config: 2, catalog: 59, seller: 46, loyalty: 23, inventory: 23, order: 23, payment: 23,
    pricing: 46, ledger: 92, payout: 23, notification: 46, support0: 48, support1: 27, support2: 20, support3: 12,
    support4: 12, support5: 12, support6: 12, support7: 12, support8: 12}
  # A thousand optimizing compilers would take more CPU than the load.
  service_jvm_options: [-Xms320m, -Xmx1g, -Xmn64m, -XX:MaxTenuringThreshold=1, -XX:+AlwaysPreTouch,
    -XX:+UseTransparentHugePages, -XX:TieredStopAtLevel=1, -XX:ReservedCodeCacheSize=64m, -XX:CICompilerCount=1]
  log_jvm_options: [-Xms7g, -Xmx7g, -XX:+AlwaysPreTouch, -XX:+UseTransparentHugePages, -XX:PerMethodTrapLimit=0,
    -XX:PerBytecodeTrapLimit=0, -Duntaint.tracer.coresPerPacedThread=1, -Duntaint.tracer.threads=8]
population:
  sellers: 1000000
  listings_per_seller: 40
  buyers: 16200000
  supporting_keys: 5000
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
  commands: 162000000
  concurrency: 9000
  generated: true
  commands_per_second: 9000
  later_commands: 0
  distinct_queries: 16000000
attack:
  payout_rates: 4500
  loyalty_balances: 1440
  config_writes: 60
  config_field: dispute_window_days
  start_share: 0.02
  end_share: 0.98
timing:
  ramp_seconds: 45
  warmup_seconds: 90
  baseline_seconds: 20
  lead_in_seconds: 5
  cooldown_seconds: 3
  repair_timeout_seconds: 300
  summary_timeout_seconds: 120
faults: {kill_log_leader: false, kill_coordinator: false, kill_shard_share: 0, delay_millis: 1000, down_millis: 3000}
