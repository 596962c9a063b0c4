# Example Prometheus alert rules. They expect job="tallydb" and a `group` label on each target.
groups:
  - name: tallydb
    rules:
      - alert: TallyDbNoPrimary
        expr: >-
          group by (group) (up{job="tallydb"})
          unless on (group) (tallydb_role{role="primary"} == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $labels.group }} has no primary; see runbooks.md#lost-majority"}
      - alert: TallyDbMemberDown
        expr: tallydb_member_active == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.member }} does not answer; see runbooks.md#replace-a-node"}
      - alert: TallyDbZoneLossNotTolerated
        expr: tallydb_critical_zones > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.group }} would not survive the loss of a zone; see zones.md#status"}
      - alert: TallyDbDiskError
        expr: tallydb_stopped_by_error == 1 or increase(tallydb_reopens_total[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} had a disk error"}
      - alert: TallyDbDamagedFile
        expr: increase(tallydb_damaged_files_total[1h]) > 0 or increase(tallydb_suspect_files_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found a bad file; see runbooks.md#damaged-files"}
      - alert: TallyDbDamageNotRepaired
        expr: tallydb_engine_damaged == 1 and tallydb_seed_remaining_bytes == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} gets no seed; see runbooks.md#damaged-files"}
      - alert: TallyDbScrubOverdue
        expr: tallydb_scrub_age_seconds > 10 * 86400
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} needs a higher scrub_rate_mb_per_second"}
      - alert: TallyDbDegradedNode
        expr: increase(tallydb_handovers_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} gave up the primary role; its log says why"}
      - alert: TallyDbDiskFillingUp
        expr: tallydb_disk_space_low == 1 or predict_linear(tallydb_disk_available_bytes[1h], 86400) < 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} runs out of disk; see runbooks.md#full-disk"}
      - alert: TallyDbForgottenPrepare
        expr: max by (group) (tallydb_oldest_prepare_age_seconds) > 6 * 3600
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.group }} has an old prepare; see runbooks.md#forgotten-prepare"}
      - alert: TallyDbReplicaLag
        expr: tallydb_apply_lag_seconds > 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} applies {{ $value }} s behind"}
      - alert: TallyDbSlowLogSync
        expr: >-
          rate(tallydb_commit_stage_seconds_sum{stage="log_sync"}[5m])
          / rate(tallydb_commit_stage_seconds_count{stage="log_sync"}[5m]) > 0.005
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A log sync of {{ $labels.instance }} takes {{ $value }} s"}
      - alert: TallyDbArchiveStalled
        expr: tallydb_log_archive_lag_entries > 0 and changes(tallydb_log_archived_index[2m]) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot archive its log, which is growing"}
      - alert: TallyDbArchiveGap
        expr: tallydb_log_archive_gap_entries > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The archive of {{ $labels.instance }} has a gap; take a new backup"}
      - alert: TallyDbLockTimeouts
        expr: rate(tallydb_lock_timeouts_total[5m]) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Statements on {{ $labels.instance }} time out on locks"}
      - alert: TallyDbConnectionLimit
        expr: tallydb_sessions / tallydb_max_sessions > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is near max_connections"}
      - alert: TallyDbCertificateExpiry
        expr: tallydb_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within 14 days; renew it"}
      - alert: TallyDbReloadFailed
        expr: tallydb_reload_failed == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The configuration of {{ $labels.instance }} is invalid, so it could not restart"}
      - alert: TallyDbAuditRecordsDropped
        expr: increase(tallydb_audit_records_dropped_total[10m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has dropped audit records; check the reader of its log"}
      - alert: TallyDbSlotInactive
        expr: tallydb_inactive_slots > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A replication slot of {{ $labels.instance }} has no consumer; start it or drop the slot"}
      - alert: TallyDbSlotLag
        expr: tallydb_maximum_slot_lag_entries > 100000
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A consumer of {{ $labels.instance }} lags; see pg_replication_slots"}
      - alert: TallyDbSlotLost
        expr: tallydb_lost_slots > 0
        labels: {severity: page}
        annotations: {summary: "A replication slot of {{ $labels.instance }} is invalidated; its consumer must copy the tables again"}
      - alert: TallyDbSubscriptionLag
        expr: tallydb_maximum_subscription_lag_seconds > 60
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A subscription of {{ $labels.instance }} lags or is disabled"}
      - alert: TallyDbSubscriptionFailed
        expr: tallydb_failed_subscriptions > 0
        labels: {severity: page}
        annotations: {summary: "An error has disabled a subscription of {{ $labels.instance }}"}
