# Alert rules for a scrape job called "qvol". docs/runbook.md has a section for each alert.
groups:
  - name: qvol
    rules:
      - alert: QvolVolumeUnavailable
        # The range spans a restart of the only running voter, which has no series and then starts at 0.
        expr: max by (volume) (max_over_time(qvol_volume_unavailable_seconds[2m])) > 10
        labels: { severity: critical }
        annotations:
          summary: Volume {{ $labels.volume }} has no majority, so its requests block.

      - alert: QvolVolumeWithoutVoters
        expr: max by (volume) (qvol_volume_without_voters) > 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: No intact voter of volume {{ $labels.volume }} answers.

      - alert: QvolRequestStalled
        expr: qvol_volume_stall_seconds > 10
        labels: { severity: critical }
        annotations:
          summary: A request to volume {{ $labels.volume }} on {{ $labels.instance }} is unanswered after 10 s.

      - alert: QvolDataCorrupt
        expr: max by (volume) (qvol_volume_failed_reads) > 0
        labels: { severity: critical }
        annotations:
          summary: Reads of volume {{ $labels.volume }} failed because every copy is corrupt.

      - alert: QvolReplicaDiverged
        expr: qvol_replicas{condition="diverged"} > 0
        labels: { severity: critical }
        annotations:
          summary: A replica on {{ $labels.instance }} may hold acknowledged writes that its volume lacks.

      - alert: QvolIncident
        expr: qvol_incidents > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has found a violated invariant or a loss of state."

      - alert: QvolOversizedMessage
        expr: qvol_oversized_messages_total > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has dropped a message that no queue can hold."

      - alert: QvolWriterDisplaced
        expr: qvol_volume_writer_displaced > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A client of volume {{ $labels.volume }} on {{ $labels.instance }} is fenced.

      - alert: QvolVolumeDegraded
        expr: max by (volume) (qvol_volume_degraded_seconds) > 900
        labels: { severity: warning }
        annotations:
          summary: Volume {{ $labels.volume }} has lacked a replica for 15 minutes.

      - alert: QvolNodeDown
        expr: up{job="qvol"} == 0 or qvol_event_loop_up == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The node {{ $labels.instance }} does not answer.

      - alert: QvolReplacementSuspended
        expr: sum(qvol_replacement_suspended) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: So many hosts are down that absent replicas are not replaced.

      - alert: QvolDiskFull
        expr: qvol_slot_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Disk {{ $labels.slot }} of {{ $labels.instance }} is full, so its replicas miss writes.

      - alert: QvolDiskUnavailable
        expr: qvol_disk_unavailable == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} hangs or is not open.

      - alert: QvolDiskSpaceLow
        expr: qvol_slot_free_bytes / qvol_slot_capacity_bytes < 0.15
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Disk {{ $labels.slot }} of {{ $labels.instance }} has less than 15% free.

      - alert: QvolDiskDamage
        expr: increase(qvol_corrupt_blocks_total[1h]) > 0 or qvol_replicas{condition="lost"} > 0
        labels: { severity: warning }
        annotations:
          summary: The disk of {{ $labels.instance }} returned corrupt blocks or lost a replica.

      - alert: QvolResyncStuck
        expr: qvol_resyncs_running + qvol_resyncs_waiting > 0 and increase(qvol_resync_received_bytes_total[15m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The resyncs into {{ $labels.instance }} make no progress.

      - alert: QvolWriteLatencyHigh
        expr: histogram_quantile(0.99, rate(qvol_nbd_latency_seconds_bucket{operation="write"}[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of write latency on {{ $labels.instance }} is above 100 ms.

      - alert: QvolStoreUnavailable
        expr: avg(qvol_store_up) < 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Most nodes cannot reach the coordination store. Volumes keep serving.

      - alert: QvolCertificateExpiring
        expr: qvol_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 30 days.

      - alert: QvolClientCertificateExpiring
        expr: min by (role) (qvol_client_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: A certificate of the role {{ $labels.role }} expires within 30 days.
