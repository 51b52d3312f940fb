# Example alerting rules for Prometheus. Scrape /metrics on every node's HTTP port, in a job named untaint.
groups:
  - name: untaint
    rules:
      - alert: UntaintRepairBlocked
        expr: untaint_repairs{state="blocked"} > 0
        for: 30s
        annotations:
          summary: A repair makes no progress. `untaint repair list` names what it waits for.
      - alert: UntaintNoCoordinator
        expr: absent(untaint_log_leader{log="metadata"} == 1)
        for: 30s
        annotations:
          summary: The metadata group has no leader, so no repair can start or finish.
      - alert: UntaintLogStopped
        expr: untaint_log_stopped == 1
        annotations:
          summary: '{{ $labels.instance }} may have lost acknowledged writes. Its /health/ready says what to do.'
      - alert: UntaintLogLag
        expr: untaint_log_backlog_bytes > 8e6
        for: 1m
        annotations:
          summary: '{{ $labels.instance }} writes records faster than its log group commits them.'
      - alert: UntaintReplicaLag
        expr: max by (log) (untaint_log_applied_index) - min by (log) (untaint_log_applied_index) > 50000
        for: 5m
        annotations:
          summary: 'A replica of {{ $labels.log }} is far behind its leader.'
      - alert: UntaintChildRequestInterrupted
        expr: untaint_interrupted_children > 0
        annotations:
          summary: 'A child request or a repeated command of {{ $labels.instance }} cannot be resumed. `untaint children list` names it.'
      - alert: UntaintChildRequestBlocked
        expr: untaint_blocked_sends > 0 or untaint_waiting_calls > 0
        for: 5m
        annotations:
          summary: 'Child requests of {{ $labels.instance }} wait for a shard or a deployment. See `untaint children list`.'
      - alert: UntaintChildRequestFailed
        expr: increase(untaint_children_failed_total[5m]) > 0
        annotations:
          summary: 'A child request that {{ $labels.instance }} sent has failed. It is not run again.'
      - alert: UntaintShardUnserved
        expr: untaint_unserved_shards > 0
        for: 30s
        annotations:
          summary: No process serves a shard. `untaint cluster status` names it.
      - alert: UntaintShardWithoutStandby
        expr: untaint_shards_without_standby > 0
        for: 15m
        annotations:
          summary: A shard could not fail over at once. Its service may need another process.
      - alert: UntaintNodeNotReady
        expr: untaint_ready == 0
        for: 1m
        annotations:
          summary: '{{ $labels.instance }} does not serve. Its /health/ready says why.'
      - alert: UntaintNodeDown
        # The second term covers any job name, and a target that service discovery has dropped.
        expr: up{job="untaint"} == 0 or on (instance) (max_over_time(untaint_ready[1h]) unless untaint_ready)
        for: 1m
        annotations:
          summary: '{{ $labels.instance }} does not respond.'
      - alert: UntaintEffectsHeld
        expr: untaint_held_effects > 0
        for: 5m
        annotations:
          summary: 'A containment holds effects on {{ $labels.instance }}. Repair the attack, or lift the containment.'
      - alert: UntaintBackupLagging
        # For continuous backups. With periodic ones, use their period.
        expr: untaint_backup_lag_seconds > 60
        annotations:
          summary: The newest backup is over a minute old. The output of `untaint backup run` says why.
      - alert: UntaintRestoredEffectsHeld
        expr: untaint_restored_effects_held == 1
        for: 15m
        annotations:
          summary: No effect runs until `untaint backup release-effects` after a restore, or until a pending `reapply` is done.
      - alert: UntaintCertificateExpiring
        expr: untaint_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        annotations:
          summary: 'The certificate of {{ $labels.instance }} expires within 21 days. `untaint tls create` renews it.'
      - alert: UntaintCommitsSlow
        expr: rate(untaint_log_commit_seconds_total[5m]) / rate(untaint_log_commits_total[5m]) > 0.1
        for: 5m
        annotations:
          summary: 'The commits of {{ $labels.instance }} take over 100 ms on average.'
      - alert: UntaintPartialFailure
        expr: untaint_partial_failures > 0
        for: 5m
        annotations:
          summary: 'A replica of the log that {{ $labels.instance }} leads is slow or cut off. `untaint cluster status` names it.'
      - alert: UntaintDiskFilling
        expr: untaint_disk_free_bytes / untaint_disk_size_bytes < 0.15
        for: 5m
        annotations:
          summary: 'The disk of {{ $labels.instance }} has under 15% free space.'
      - alert: UntaintCollectionsLong
        expr: sum by (instance) (rate(untaint_gc_seconds_total[5m])) > 0.2
        for: 5m
        annotations:
          summary: '{{ $labels.instance }} spends over 20% of its time in garbage collections. It may need a larger heap.'
      - alert: UntaintMemoryHigh
        # Use 90% of your memory limit. The resident set of a log node includes its mapped history.
        expr: untaint_resident_memory_bytes > 4e9 unless on (instance) untaint_history_bytes
        for: 5m
        annotations:
          summary: 'The service process {{ $labels.instance }} has over 4 GB resident.'
