# bin/test-alerts runs these. Samples are 1 minute apart. No alert fires at 4 minutes, and each does at 15.
rule_files: [../../../../docs/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'untaint_repairs{state="blocked"}', values: '0x4 1x15'}
      - {series: 'untaint_repairs{state="done"}', values: '3x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintRepairBlocked, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintRepairBlocked
        exp_alerts:
          - exp_labels: {state: blocked}
            exp_annotations:
              summary: 'A repair makes no progress. `untaint repair list` names what it waits for.'
  - interval: 1m
    input_series:
      - {series: 'untaint_log_leader{log="metadata"}', values: '1x4 0x15'}
      - {series: 'untaint_log_leader{log="log-0"}', values: '1x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintNoCoordinator, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintNoCoordinator
        exp_alerts:
          - exp_labels: {}
            exp_annotations:
              summary: 'The metadata group has no leader, so no repair can start or finish.'
  - interval: 1m
    input_series:
      - {series: 'untaint_log_stopped{instance="a"}', values: '0x4 1x15'}
      - {series: 'untaint_log_stopped{instance="b"}', values: '0x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintLogStopped, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintLogStopped
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'a may have lost acknowledged writes. Its /health/ready says what to do.'
  - interval: 1m
    input_series:
      - {series: 'untaint_log_backlog_bytes{instance="a"}', values: '0x4 9000000x15'}
      - {series: 'untaint_log_backlog_bytes{instance="b"}', values: '7000000x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintLogLag, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintLogLag
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'a writes records faster than its log group commits them.'
  - interval: 1m
    input_series:
      - {series: 'untaint_log_applied_index{log="log-0",instance="a"}', values: '0+10000x20'}
      - {series: 'untaint_log_applied_index{log="log-0",instance="b"}', values: '0x20'}
      - {series: 'untaint_log_applied_index{log="metadata",instance="a"}', values: '7x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintReplicaLag, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintReplicaLag
        exp_alerts:
          - exp_labels: {log: log-0}
            exp_annotations:
              summary: 'A replica of log-0 is far behind its leader.'
  - interval: 1m
    input_series:
      - {series: 'untaint_interrupted_children{instance="a"}', values: '0x4 1x15'}
      - {series: 'untaint_interrupted_children{instance="b"}', values: '0x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintChildRequestInterrupted, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintChildRequestInterrupted
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'A child request or a repeated command of a cannot be resumed. `untaint children list` names it.'
  - interval: 1m
    input_series:
      - {series: 'untaint_blocked_sends{instance="a"}', values: '1x20'}
      - {series: 'untaint_blocked_sends{instance="b"}', values: '0x20'}
      - {series: 'untaint_waiting_calls{instance="a"}', values: '0x20'}
      - {series: 'untaint_waiting_calls{instance="b"}', values: '1x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintChildRequestBlocked, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintChildRequestBlocked
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'Child requests of a wait for a shard or a deployment. See `untaint children list`.'
          - exp_labels: {instance: b}
            exp_annotations:
              summary: 'Child requests of b wait for a shard or a deployment. See `untaint children list`.'
  - interval: 1m
    input_series:
      - {series: 'untaint_children_failed_total{instance="a"}', values: '0x12 1x7'}
      - {series: 'untaint_children_failed_total{instance="b"}', values: '5x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintChildRequestFailed, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintChildRequestFailed
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'A child request that a sent has failed. It is not run again.'
  - interval: 1m
    input_series:
      - {series: 'untaint_ready{instance="a"}', values: '1x4 0x15'}
      - {series: 'untaint_ready{instance="b"}', values: '1x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintNodeNotReady, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintNodeNotReady
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'a does not serve. Its /health/ready says why.'
  - interval: 1m
    input_series:
      - {series: 'up{job="untaint",instance="a"}', values: '1x4 0x15'}
      - {series: 'untaint_ready{job="untaint",instance="a"}', values: '1x4 stale'}
      - {series: 'untaint_ready{job="other",instance="b"}', values: '1x4 stale'}
      - {series: 'untaint_ready{job="untaint",instance="c"}', values: '1x20'}
      - {series: 'up{job="database",instance="d"}', values: '0x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintNodeDown, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintNodeDown
        exp_alerts:
          - exp_labels: {instance: a, job: untaint}
            exp_annotations:
              summary: 'a does not respond.'
          - exp_labels: {instance: b, job: other}
            exp_annotations:
              summary: 'b does not respond.'
  - interval: 1m
    input_series:
      - {series: 'untaint_held_effects{instance="a"}', values: '2x20'}
      - {series: 'untaint_held_effects{instance="b"}', values: '0x12 2x7'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintEffectsHeld, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintEffectsHeld
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'A containment holds effects on a. Repair the attack, or lift the containment.'
  - interval: 1m
    input_series:
      - {series: 'untaint_certificate_expiry_timestamp_seconds{instance="a"}', values: '1815000x20'}
      - {series: 'untaint_certificate_expiry_timestamp_seconds{instance="b"}', values: '2592000x20'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintCertificateExpiring, exp_alerts: []}
      - eval_time: 15m
        alertname: UntaintCertificateExpiring
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'The certificate of a expires within 21 days. `untaint tls create` renews it.'
  - interval: 1m
    input_series:
      - {series: 'untaint_unserved_shards{instance="a"}', values: '0x4 1x15'}
      - {series: 'untaint_unserved_shards{instance="b"}', values: '0x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: UntaintShardUnserved, exp_alerts: []}
      - eval_time: 6m
        alertname: UntaintShardUnserved
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'No process serves a shard. `untaint cluster status` names it.'
  - interval: 1m
    input_series:
      - {series: 'untaint_shards_without_standby{instance="a"}', values: '1x20'}
      - {series: 'untaint_shards_without_standby{instance="b"}', values: '0x12 1x7'}
    alert_rule_test:
      - {eval_time: 14m, alertname: UntaintShardWithoutStandby, exp_alerts: []}
      - eval_time: 16m
        alertname: UntaintShardWithoutStandby
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'A shard could not fail over at once. Its service may need another process.'
  - interval: 1m
    input_series:
      - {series: 'untaint_backup_lag_seconds{instance="a"}', values: '3x4 63+60x5'}
      - {series: 'untaint_restored_effects_held{instance="a"}', values: '1x20'}
      - {series: 'untaint_restored_effects_held{instance="b"}', values: '1x10 0x9'}
    alert_rule_test:
      - {eval_time: 4m, alertname: UntaintBackupLagging, exp_alerts: []}
      - eval_time: 5m
        alertname: UntaintBackupLagging
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'The newest backup is over a minute old. The output of `untaint backup run` says why.'
      - eval_time: 16m
        alertname: UntaintRestoredEffectsHeld
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'No effect runs until `untaint backup release-effects` after a restore, or until a pending `reapply` is done.'
  - interval: 1m
    input_series:
      - {series: 'untaint_log_commit_seconds_total{instance="a"}', values: '0+12x20'}
      - {series: 'untaint_log_commit_seconds_total{instance="b"}', values: '0+1x20'}
      - {series: 'untaint_log_commits_total{instance="a"}', values: '0+60x20'}
      - {series: 'untaint_log_commits_total{instance="b"}', values: '0+60x20'}
    alert_rule_test:
      - eval_time: 12m
        alertname: UntaintCommitsSlow
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'The commits of a take over 100 ms on average.'
  - interval: 1m
    input_series:
      - {series: 'untaint_partial_failures{instance="a"}', values: '1x20'}
      - {series: 'untaint_partial_failures{instance="b"}', values: '1x2 0x17'}
    alert_rule_test:
      - eval_time: 12m
        alertname: UntaintPartialFailure
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'A replica of the log that a leads is slow or cut off. `untaint cluster status` names it.'
  - interval: 1m
    input_series:
      - {series: 'untaint_disk_free_bytes{instance="a"}', values: '10x20'}
      - {series: 'untaint_disk_free_bytes{instance="b"}', values: '20x20'}
      - {series: 'untaint_disk_size_bytes{instance="a"}', values: '100x20'}
      - {series: 'untaint_disk_size_bytes{instance="b"}', values: '100x20'}
    alert_rule_test:
      - eval_time: 12m
        alertname: UntaintDiskFilling
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'The disk of a has under 15% free space.'
  - interval: 1m
    input_series:
      - {series: 'untaint_gc_seconds_total{instance="a"}', values: '0+18x20'}
      - {series: 'untaint_gc_seconds_total{instance="b"}', values: '0+3x20'}
    alert_rule_test:
      - eval_time: 12m
        alertname: UntaintCollectionsLong
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'a spends over 20% of its time in garbage collections. It may need a larger heap.'
  - interval: 1m
    input_series:
      - {series: 'untaint_resident_memory_bytes{instance="a"}', values: '5e9x20'}
      - {series: 'untaint_resident_memory_bytes{instance="b"}', values: '1e9x20'}
    alert_rule_test:
      - eval_time: 12m
        alertname: UntaintMemoryHigh
        exp_alerts:
          - exp_labels: {instance: a}
            exp_annotations:
              summary: 'The service process a has over 4 GB resident.'
