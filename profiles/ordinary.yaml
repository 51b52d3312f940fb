# Tamberlo in the ordinary style: JSON records, read-modify-write, an order counter, idempotency keys, nightly payouts.
application: tamberlo-ordinary
seed: 1
log_groups: 2
shards_per_service: 2
sellers: 40
listings_per_seller: 10
buyers: 2000
history_orders: 15000
orders_per_night: 1000
address_change_share: 0.05
duplicate_share: 0.05
forged_requests: 60
concurrency: 128
orders_per_second: 200
margin_seconds: 3
repair_mode: replay
repair_timeout_seconds: 300
faults: {kill_log_leader: false, kill_coordinator: false, kill_hot_key_hosts: false, kill_zone: '', kill_shard_share: 0, delay_millis: 1000, down_millis: 3000}
