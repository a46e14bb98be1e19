# What to do about each alert is in docs/monitoring.md.
groups:
  - name: conclave
    rules:
      - alert: ConclaveNotServing
        expr: max by (job) (conclave_instance_ready or 0 * up{job=~"conclave.*"}) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No instance takes work."}

      - alert: ConclaveStalled
        expr: sum by (job) (max_over_time(conclave_requests_blocked[1m])) > sum by (job) (rate(conclave_commits_total[1m]))
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Requests are blocked, and next to nothing commits."}

      - alert: ConclaveProcessDown
        expr: up{job=~"conclave.*"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: ConclaveInstanceNotReady
        expr: conclave_instance_ready == 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} runs, but takes no work."}

      - alert: ConclaveInstanceEvicted
        expr: time() - max by (job) (conclave_cluster_last_eviction_timestamp_seconds) < 900
        labels: {severity: ticket}
        annotations: {summary: "An instance was evicted in the last 15 minutes."}

      - alert: ConclaveRecoveryStuck
        expr: max by (job) (conclave_instance_recovering) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A recovery has gone on for a minute."}

      - alert: ConclaveHeartbeatSlow
        expr: quantile_over_time(0.9, conclave_heartbeat_seconds[5m]) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Heartbeats of {{ $labels.instance }} take over 100 ms."}

      - alert: ConclaveLatencyHigh
        expr: >
          sum by (job) (rate(conclave_request_duration_seconds_bucket{le="0.025"}[5m]))
            / sum by (job) (rate(conclave_request_duration_seconds_count[5m])) < 0.99
          and sum by (job) (rate(conclave_request_duration_seconds_count[5m])) > 10
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The 99th percentile of latency is over 25 ms."}

      - alert: ConclaveRequestsFailing
        expr: sum by (job, kind) (rate(conclave_errors_total{kind=~"unavailable|unknown|resources"}[2m])) > 1
        for: 3m
        labels: {severity: page}
        annotations: {summary: "Clients keep getting errors of the kind {{ $labels.kind }}."}

      - alert: ConclaveInternalErrors
        expr: increase(conclave_errors_total{kind="internal"}[15m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has met damaged data, or a bug."}

      - alert: ConclaveConnectionsNearLimit
        expr: conclave_connections / conclave_connections_limit > 0.8
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is near its limit of connections."}

      - alert: ConclaveRedoNearlyFull
        expr: conclave_redo_used_bytes / conclave_redo_capacity_bytes > 0.9
        for: 3m
        labels: {severity: page}
        annotations: {summary: "The redo log of {{ $labels.instance }} is nearly full."}

      - alert: ConclaveDiskOffline
        expr: max by (job, disk) (conclave_cluster_disk_state{state="offline"}) == 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Disk {{ $labels.disk }} is offline, so some data has one copy."}

      - alert: ConclaveResyncStuck
        expr: >
          max by (job, disk) (conclave_cluster_disk_state{state="resyncing"}) == 1
          unless max by (job, disk) (changes(conclave_cluster_disk_resync_remaining_bytes[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Disk {{ $labels.disk }} is resyncing, and gets no further."}

      - alert: ConclaveNoSpareVote
        expr: min by (job) (conclave_cluster_spare_votes) < 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The loss of one more vote disk would stop the cluster."}

      - alert: ConclaveDeviceErrors
        expr: increase(conclave_disk_device_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The device of {{ $labels.instance }} has failed."}

      - alert: ConclaveDeviceSlow
        expr: >
          rate(conclave_disk_device_seconds_total[5m])
            / (rate(conclave_disk_reads_total[5m]) + rate(conclave_disk_writes_total[5m]) > 1) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The device of {{ $labels.instance }} takes over 20 ms for each operation."}

      - alert: ConclaveSpaceLow
        expr: >
          max by (job) (conclave_cluster_disk_used_bytes
            / (conclave_cluster_disk_capacity_bytes - conclave_cluster_disk_headroom_bytes)) > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A disk is over 85% full."}

      - alert: ConclaveCompactionBehind
        expr: max by (job) (conclave_compaction_debt_bytes) > 4 * 2^30 or max by (job) (conclave_runs_depth) >= 20
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Compaction has been behind for 15 minutes."}

      - alert: ConclaveCompactionFailing
        expr: sum by (job) (increase(conclave_compaction_failures_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Flushes or compactions keep failing."}

      - alert: ConclaveDamageRepaired
        expr: >
          sum by (job) (increase(conclave_pages_repaired_total[1h])) > 0
          or sum by (job) (increase(conclave_cluster_scrub_repairs_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "A damaged copy was found, and repaired from its mirror."}

      - alert: ConclaveCertificateExpiring
        expr: min by (job) (conclave_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate expires within 30 days."}

      - alert: ConclaveScrubOverdue
        expr: time() - max by (job) (conclave_cluster_last_scrub_timestamp_seconds) > 21 * 86400
        labels: {severity: ticket}
        annotations: {summary: "No scrub has finished for three weeks."}

      - alert: ConclaveDataDamaged
        expr: max by (job) (conclave_cluster_scrub_unrepairable_blocks) > 0
        labels: {severity: page}
        annotations: {summary: "Some data has no sound copy."}

      - alert: ConclaveBackupOverdue
        expr: time() - max by (job) (conclave_cluster_last_backup_timestamp_seconds) > 2 * 86400 unless max by (job) (conclave_cluster_role{role="standby"}) > 0
        labels: {severity: ticket}
        annotations: {summary: "No backup has finished for two days."}

      - alert: ConclaveSlotBehind
        expr: max by (job) (conclave_cluster_slot_lag_seconds) > 300
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A replication slot is over five minutes behind."}

      - alert: ConclaveSlotLost
        expr: max by (job) (conclave_cluster_slots_lost) > 0
        labels: {severity: page}
        annotations: {summary: "A replication slot is lost."}

      - alert: ConclaveArchiveBehind
        expr: max by (job) (conclave_cluster_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: "An archive is over a minute behind."}

      - alert: ConclaveArchiveBroken
        expr: time() - max by (job) (conclave_cluster_last_archive_break_timestamp_seconds > 0) < 3600
        labels: {severity: page}
        annotations: {summary: "An archive has a gap."}

      - alert: ConclaveArchiveUnusable
        expr: max by (job) (conclave_cluster_archives_unusable) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "An archive has no backup to build on."}

      - alert: ConclaveStandbyClusterBehind
        expr: max by (job) (conclave_cluster_standby_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations: {summary: "A standby cluster is over a minute behind."}

      - alert: ConclaveStandbyClusterBroken
        expr: max by (job) (conclave_cluster_standbys_broken) > 0
        labels: {severity: page}
        annotations: {summary: "A standby cluster can no longer follow."}

      - alert: ConclaveDemoted
        expr: max by (job) (conclave_cluster_role{role="demoted"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A switchover has not been finished."}
