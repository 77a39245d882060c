# Sample Prometheus alert rules for one cluster, scraped as the job "waybill".
# Fit the backup's age to your schedule, and the latency to your disks.
groups:
  - name: waybill
    rules:
      - alert: WaybillNodeDown
        expr: up{job="waybill"} == 0 or waybill_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down, drained or not ready. Its /ready says which."

      - alert: WaybillRangesUnavailable
        expr: max by (job) (waybill_ranges_unavailable) > 0 or max by (job) (waybill_tables_readable) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node serves some ranges. Run `waybill status`.

      - alert: WaybillRangesUnderReplicated
        expr: sum by (job) (waybill_ranges_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges would not survive the loss of another node."

      - alert: WaybillBackupOld
        expr: min by (job, url) (waybill_backup_age_seconds) > 2 * 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The backup at {{ $labels.url }} is {{ $value | humanizeDuration }} old."

      - alert: WaybillNoBackup
        expr: max by (job) (waybill_tables_readable) == 1 unless on (job) (waybill_backup_age_seconds or waybill_standby_lag_seconds > 0)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The cluster has no backup.

      - alert: WaybillBackupFailed
        expr: max by (job) (waybill_jobs{kind="backup", state="failed"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A backup failed in the last hour. Run `waybill job list`.

      # Set this to a few times the interval of the primary's backups. It also fires during a long first load.
      - alert: WaybillStandbyBehind
        expr: min by (job) (waybill_standby_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind. Run `waybill standby status`, and check the primary's backups."

      - alert: WaybillStandbyStopped
        expr: max by (job) (waybill_standby_stopped) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The standby cannot go on. Run `waybill standby status`.

      - alert: WaybillImportUndecided
        expr: max by (job) (waybill_jobs{kind="import", state="held"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: An import awaits a decision, and aborts itself after a day.

      - alert: WaybillDiskFilling
        expr: waybill_disk_used_bytes / waybill_disk_total_bytes > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. Writes stop at 95%."

      - alert: WaybillDiskFull
        expr: waybill_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes and imports. Free some space."

      - alert: WaybillNodeSlow
        expr: waybill_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers or keeps failing, and holds no leases. 'waybill status' says why."

      - alert: WaybillClocksApart
        expr: max by (job) (waybill_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Two nodes' clocks are {{ $value | humanizeDuration }} apart, and the limit is 250ms."

      - alert: WaybillClockOff
        expr: waybill_clock_ok == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not serve, since its clock is too far from the others'."

      - alert: WaybillCertificateEnding
        expr: min by (job, holder) (waybill_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate ({{ $labels.holder }}) ends in {{ $value | humanizeDuration }}. Run `waybill status`."

      - alert: WaybillCertificateAboutToEnd
        expr: min by (job, holder) (waybill_certificate_expiry_timestamp_seconds{holder=~"node|authority"}) - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: "Nodes can make no connection in {{ $value | humanizeDuration }}, when a certificate ({{ $labels.holder }}) ends."

      - alert: WaybillDiskKeepsFailing
        expr: increase(waybill_damage_ended_total[1d]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has mended damage several times in a day. Replace its disk."

      - alert: WaybillCommitsSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(waybill_request_duration_seconds_bucket{kind="commit"}[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One commit in a hundred takes over {{ $value | humanizeDuration }}."
