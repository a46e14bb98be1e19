# promtool test rules alerts-test.yml
# In each case all is well for 20 minutes, and then it is not.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="conclave",instance="db1"}', values: 1x40}
      - {series: 'conclave_instance_ready{job="conclave",instance="db1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: ConclaveNotServing, eval_time: 19m}
      - alertname: ConclaveNotServing
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "No instance takes work."}

  - interval: 15s
    input_series:
      - {series: 'conclave_requests_blocked{job="conclave",instance="db1"}', values: 2x79 300x80}
      - {series: 'conclave_commits_total{job="conclave",instance="db1"}', values: 0+15000x79 1185000x80}
    alert_rule_test:
      - {alertname: ConclaveStalled, eval_time: 19m}
      - alertname: ConclaveStalled
        eval_time: 23m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "Requests are blocked, and next to nothing commits."}

  - interval: 1m
    input_series:
      - {series: 'up{job="conclave",instance="db1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: ConclaveProcessDown, eval_time: 19m}
      - alertname: ConclaveProcessDown
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: page}
            exp_annotations: {summary: "db1 does not answer."}

  - interval: 1m
    input_series:
      - {series: 'conclave_instance_ready{job="conclave",instance="db1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: ConclaveInstanceNotReady, eval_time: 19m}
      - alertname: ConclaveInstanceNotReady
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: page}
            exp_annotations: {summary: "db1 runs, but takes no work."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_last_eviction_timestamp_seconds{job="conclave",instance="db1"}', values: -9000x19 1200x20}
    alert_rule_test:
      - {alertname: ConclaveInstanceEvicted, eval_time: 19m}
      - alertname: ConclaveInstanceEvicted
        eval_time: 30m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "An instance was evicted in the last 15 minutes."}

  - interval: 1m
    input_series:
      - {series: 'conclave_instance_recovering{job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveRecoveryStuck, eval_time: 19m}
      - alertname: ConclaveRecoveryStuck
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "A recovery has gone on for a minute."}

  - interval: 1m
    input_series:
      - {series: 'conclave_heartbeat_seconds{job="conclave",instance="db1"}', values: 0.001x19 0.4x20}
    alert_rule_test:
      - {alertname: ConclaveHeartbeatSlow, eval_time: 19m}
      - alertname: ConclaveHeartbeatSlow
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: ticket}
            exp_annotations: {summary: "Heartbeats of db1 take over 100 ms."}

  - interval: 1m
    input_series:
      - {series: 'conclave_request_duration_seconds_count{job="conclave",instance="db1"}', values: 0+6000x40}
      - {series: 'conclave_request_duration_seconds_bucket{job="conclave",instance="db1",le="0.025"}', values: 0+5990x19 119600+5800x20}
    alert_rule_test:
      - {alertname: ConclaveLatencyHigh, eval_time: 19m}
      - alertname: ConclaveLatencyHigh
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "The 99th percentile of latency is over 25 ms."}

  - interval: 1m
    input_series:
      - {series: 'conclave_errors_total{job="conclave",instance="db1",kind="unavailable"}', values: 0x19 0+600x20}
      - {series: 'conclave_errors_total{job="conclave",instance="db1",kind="client"}', values: 0+600x40}
    alert_rule_test:
      - {alertname: ConclaveRequestsFailing, eval_time: 19m}
      - alertname: ConclaveRequestsFailing
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, kind: unavailable, severity: page}
            exp_annotations: {summary: "Clients keep getting errors of the kind unavailable."}

  - interval: 1m
    input_series:
      - {series: 'conclave_errors_total{job="conclave",instance="db1",kind="internal"}', values: 0x29 1x10}
    alert_rule_test:
      - {alertname: ConclaveInternalErrors, eval_time: 19m}
      - alertname: ConclaveInternalErrors
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, kind: internal, severity: page}
            exp_annotations: {summary: "db1 has met damaged data, or a bug."}

  - interval: 1m
    input_series:
      - {series: 'conclave_connections{job="conclave",instance="db1"}', values: 400x19 9000x20}
      - {series: 'conclave_connections_limit{job="conclave",instance="db1"}', values: 10000x40}
    alert_rule_test:
      - {alertname: ConclaveConnectionsNearLimit, eval_time: 19m}
      - alertname: ConclaveConnectionsNearLimit
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: ticket}
            exp_annotations: {summary: "db1 is near its limit of connections."}

  - interval: 1m
    input_series:
      - {series: 'conclave_redo_used_bytes{job="conclave",instance="db1"}', values: 50x19 95x20}
      - {series: 'conclave_redo_capacity_bytes{job="conclave",instance="db1"}', values: 100x40}
    alert_rule_test:
      - {alertname: ConclaveRedoNearlyFull, eval_time: 19m}
      - alertname: ConclaveRedoNearlyFull
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: page}
            exp_annotations: {summary: "The redo log of db1 is nearly full."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_disk_state{job="conclave",instance="db1",disk="4",state="offline"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveDiskOffline, eval_time: 19m}
      - alertname: ConclaveDiskOffline
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, disk: "4", severity: page}
            exp_annotations: {summary: "Disk 4 is offline, so some data has one copy."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_disk_state{job="conclave",instance="db1",disk="4",state="resyncing"}', values: 1x40}
      - {series: 'conclave_cluster_disk_resync_remaining_bytes{job="conclave",instance="db1",disk="4"}', values: 900-10x19 700x20}
    alert_rule_test:
      - {alertname: ConclaveResyncStuck, eval_time: 19m}
      - alertname: ConclaveResyncStuck
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, disk: "4", severity: ticket}
            exp_annotations: {summary: "Disk 4 is resyncing, and gets no further."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_spare_votes{job="conclave",instance="db1"}', values: 1x19 0x20}
    alert_rule_test:
      - {alertname: ConclaveNoSpareVote, eval_time: 19m}
      - alertname: ConclaveNoSpareVote
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "The loss of one more vote disk would stop the cluster."}

  - interval: 1m
    input_series:
      - {series: 'conclave_disk_device_errors_total{job="conclave",instance="db1"}', values: 0x19 2x20}
    alert_rule_test:
      - {alertname: ConclaveDeviceErrors, eval_time: 19m}
      - alertname: ConclaveDeviceErrors
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: ticket}
            exp_annotations: {summary: "The device of db1 has failed."}

  - interval: 1m
    input_series:
      - {series: 'conclave_disk_device_seconds_total{job="conclave",instance="db1"}', values: 0+1x19 20+100x20}
      - {series: 'conclave_disk_reads_total{job="conclave",instance="db1"}', values: 0+400x40}
      - {series: 'conclave_disk_writes_total{job="conclave",instance="db1"}', values: 0+600x40}
    alert_rule_test:
      - {alertname: ConclaveDeviceSlow, eval_time: 19m}
      - alertname: ConclaveDeviceSlow
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, instance: db1, severity: ticket}
            exp_annotations: {summary: "The device of db1 takes over 20 ms for each operation."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_disk_used_bytes{job="conclave",instance="db1",disk="4"}', values: 80x19 86x20}
      - {series: 'conclave_cluster_disk_capacity_bytes{job="conclave",instance="db1",disk="4"}', values: 110x40}
      - {series: 'conclave_cluster_disk_headroom_bytes{job="conclave",instance="db1",disk="4"}', values: 10x40}
    alert_rule_test:
      - {alertname: ConclaveSpaceLow, eval_time: 19m}
      - alertname: ConclaveSpaceLow
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "A disk is over 85% full."}

  - interval: 1m
    input_series:
      - {series: 'conclave_compaction_debt_bytes{job="conclave",instance="db1"}', values: 9e9x9 1e9x9 5e9x20}
      - {series: 'conclave_runs_depth{job="conclave",instance="db1"}', values: 7x40}
    alert_rule_test:
      - {alertname: ConclaveCompactionBehind, eval_time: 19m}
      - alertname: ConclaveCompactionBehind
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "Compaction has been behind for 15 minutes."}

  - interval: 1m
    input_series:
      - {series: 'conclave_compaction_debt_bytes{job="conclave",instance="db1"}', values: 1e8x40}
      - {series: 'conclave_runs_depth{job="conclave",instance="db1"}', values: 7x19 24x20}
    alert_rule_test:
      - {alertname: ConclaveCompactionBehind, eval_time: 19m}
      - alertname: ConclaveCompactionBehind
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "Compaction has been behind for 15 minutes."}

  - interval: 1m
    input_series:
      - {series: 'conclave_compaction_failures_total{job="conclave",instance="db1"}', values: 0x4 3x14 4+30x20}
    alert_rule_test:
      - {alertname: ConclaveCompactionFailing, eval_time: 19m}
      - alertname: ConclaveCompactionFailing
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "Flushes or compactions keep failing."}

  - interval: 1m
    input_series:
      - {series: 'conclave_pages_repaired_total{job="conclave",instance="db1"}', values: 0x40}
      - {series: 'conclave_cluster_scrub_repairs_total{job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveDamageRepaired, eval_time: 19m}
      - alertname: ConclaveDamageRepaired
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "A damaged copy was found, and repaired from its mirror."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_last_scrub_timestamp_seconds{job="conclave",instance="db1"}', values: -1813200x40}
    alert_rule_test:
      - {alertname: ConclaveScrubOverdue, eval_time: 19m}
      - alertname: ConclaveScrubOverdue
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "No scrub has finished for three weeks."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_scrub_unrepairable_blocks{job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveDataDamaged, eval_time: 19m}
      - alertname: ConclaveDataDamaged
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "Some data has no sound copy."}

  - interval: 1m
    input_series:
      - {series: 'conclave_certificate_expiry_timestamp_seconds{job="conclave",instance="db1"}', values: 2593200x40}
      - {series: 'conclave_certificate_expiry_timestamp_seconds{job="conclave",instance="db2"}', values: 9999999x40}
    alert_rule_test:
      - {alertname: ConclaveCertificateExpiring, eval_time: 19m}
      - alertname: ConclaveCertificateExpiring
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "A certificate expires within 30 days."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_last_backup_timestamp_seconds{job="conclave",instance="db1"}', values: -171600x40}
    alert_rule_test:
      - {alertname: ConclaveBackupOverdue, eval_time: 19m}
      - alertname: ConclaveBackupOverdue
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "No backup has finished for two days."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_slot_lag_seconds{job="conclave",instance="db1"}', values: 1x19 61+60x20}
    alert_rule_test:
      - {alertname: ConclaveSlotBehind, eval_time: 19m}
      - alertname: ConclaveSlotBehind
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "A replication slot is over five minutes behind."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_slots_lost{job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveSlotLost, eval_time: 19m}
      - alertname: ConclaveSlotLost
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "A replication slot is lost."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_archive_lag_seconds{job="conclave",instance="db1"}', values: 1x19 61+60x20}
    alert_rule_test:
      - {alertname: ConclaveArchiveBehind, eval_time: 19m}
      - alertname: ConclaveArchiveBehind
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "An archive is over a minute behind."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_last_archive_break_timestamp_seconds{job="conclave",instance="db1"}', values: 0x19 1200x20}
    alert_rule_test:
      - {alertname: ConclaveArchiveBroken, eval_time: 19m}
      - alertname: ConclaveArchiveBroken
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "An archive has a gap."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_archives_unusable{job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveArchiveUnusable, eval_time: 19m}
      - alertname: ConclaveArchiveUnusable
        eval_time: 39m
        exp_alerts:
          - exp_labels: {job: conclave, severity: ticket}
            exp_annotations: {summary: "An archive has no backup to build on."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_standby_lag_seconds{job="conclave",instance="db1"}', values: 1x19 61+60x20}
    alert_rule_test:
      - {alertname: ConclaveStandbyClusterBehind, eval_time: 19m}
      - alertname: ConclaveStandbyClusterBehind
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "A standby cluster is over a minute behind."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_standbys_broken{job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveStandbyClusterBroken, eval_time: 19m}
      - alertname: ConclaveStandbyClusterBroken
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "A standby cluster can no longer follow."}

  - interval: 1m
    input_series:
      - {series: 'conclave_cluster_role{role="demoted",job="conclave",instance="db1"}', values: 0x19 1x20}
    alert_rule_test:
      - {alertname: ConclaveDemoted, eval_time: 19m}
      - alertname: ConclaveDemoted
        eval_time: 22m
        exp_alerts:
          - exp_labels: {job: conclave, severity: page}
            exp_annotations: {summary: "A switchover has not been finished."}
