# Run with `promtool test rules`. Each alert is checked once while silent and once while firing.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'qvol_volume_unavailable_seconds{instance="a",volume="vm"}', values: '2 62' }
      - { series: 'qvol_volume_unavailable_seconds{instance="b",volume="vm"}', values: '1 61' }
    alert_rule_test:
      - { alertname: QvolVolumeUnavailable, eval_time: 0m }
      - alertname: QvolVolumeUnavailable
        eval_time: 1m
        exp_alerts:
          - exp_labels: { volume: vm, severity: critical }
            exp_annotations:
              summary: Volume vm has no majority, so its requests block.

  - interval: 1m
    input_series:
      - { series: 'qvol_volume_stall_seconds{instance="a",volume="vm"}', values: '2 62' }
    alert_rule_test:
      - { alertname: QvolRequestStalled, eval_time: 0m }
      - alertname: QvolRequestStalled
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, volume: vm, severity: critical }
            exp_annotations:
              summary: A request to volume vm on a is unanswered after 10 s.

  - interval: 1m
    input_series:
      - { series: 'qvol_volume_failed_reads{instance="a",volume="vm"}', values: '_ 1' }
    alert_rule_test:
      - { alertname: QvolDataCorrupt, eval_time: 0m }
      - alertname: QvolDataCorrupt
        eval_time: 1m
        exp_alerts:
          - exp_labels: { volume: vm, severity: critical }
            exp_annotations:
              summary: Reads of volume vm failed because every copy is corrupt.

  - interval: 1m
    input_series:
      - { series: 'qvol_replicas{instance="a",condition="diverged"}', values: '0 1' }
      - { series: 'qvol_replicas{instance="a",condition="intact"}', values: '45 44' }
    alert_rule_test:
      - { alertname: QvolReplicaDiverged, eval_time: 0m }
      - alertname: QvolReplicaDiverged
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, condition: diverged, severity: critical }
            exp_annotations:
              summary: A replica on a may hold acknowledged writes that its volume lacks.

  - interval: 1m
    input_series:
      - { series: 'qvol_incidents{instance="a"}', values: '0 1' }
    alert_rule_test:
      - { alertname: QvolIncident, eval_time: 0m }
      - alertname: QvolIncident
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations:
              summary: a has found a violated invariant or a loss of state.

  - interval: 1m
    input_series:
      - { series: 'qvol_oversized_messages_total{instance="a"}', values: '0 1' }
    alert_rule_test:
      - { alertname: QvolOversizedMessage, eval_time: 0m }
      - alertname: QvolOversizedMessage
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: a, severity: critical }
            exp_annotations:
              summary: a has dropped a message that no queue can hold.

  - interval: 1m
    input_series:
      - { series: 'qvol_volume_writer_displaced{instance="a",volume="vm"}', values: '1x2' }
    alert_rule_test:
      - { alertname: QvolWriterDisplaced, eval_time: 0m }
      - alertname: QvolWriterDisplaced
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: a, volume: vm, severity: warning }
            exp_annotations:
              summary: A client of volume vm on a is fenced.

  - interval: 1m
    input_series:
      - { series: 'qvol_volume_degraded_seconds{instance="a",volume="vm"}', values: '0+60x20' }
    alert_rule_test:
      - { alertname: QvolVolumeDegraded, eval_time: 10m }
      - alertname: QvolVolumeDegraded
        eval_time: 16m
        exp_alerts:
          - exp_labels: { volume: vm, severity: warning }
            exp_annotations:
              summary: Volume vm has lacked a replica for 15 minutes.

  - interval: 1m
    input_series:
      - { series: 'up{instance="a",job="qvol"}', values: '1 0 1 1 1 1' }
      - { series: 'qvol_event_loop_up{instance="a",job="qvol"}', values: '1 _ 1 0 0 0' }
      - { series: 'up{instance="b",job="other"}', values: '0x5' }
    alert_rule_test:
      - { alertname: QvolNodeDown, eval_time: 2m }
      - alertname: QvolNodeDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: a, job: qvol, severity: warning }
            exp_annotations:
              summary: The node a does not answer.

  - interval: 1m
    input_series:
      - { series: 'qvol_replacement_suspended{instance="a"}', values: '1x6' }
      - { series: 'qvol_replacement_suspended{instance="b"}', values: '1x6' }
    alert_rule_test:
      - { alertname: QvolReplacementSuspended, eval_time: 4m }
      - alertname: QvolReplacementSuspended
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: So many hosts are down that absent replicas are not replaced.

  - interval: 1m
    input_series:
      - { series: 'qvol_slot_full{instance="a",slot="0"}', values: '0 0 0 0' }
      - { series: 'qvol_slot_full{instance="a",slot="1"}', values: '0 0 1 1' }
    alert_rule_test:
      - { alertname: QvolDiskFull, eval_time: 1m }
      - alertname: QvolDiskFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: a, slot: "1", severity: critical }
            exp_annotations:
              summary: Disk 1 of a is full, so its replicas miss writes.

  - interval: 1m
    input_series:
      - { series: 'qvol_slot_free_bytes{instance="a",slot="0"}', values: '90x23' }
      - { series: 'qvol_slot_capacity_bytes{instance="a",slot="0"}', values: '100x23' }
      - { series: 'qvol_slot_free_bytes{instance="a",slot="1"}', values: '20x11 10x11' }
      - { series: 'qvol_slot_capacity_bytes{instance="a",slot="1"}', values: '100x23' }
    alert_rule_test:
      - { alertname: QvolDiskSpaceLow, eval_time: 11m }
      - alertname: QvolDiskSpaceLow
        eval_time: 23m
        exp_alerts:
          - exp_labels: { instance: a, slot: "1", severity: warning }
            exp_annotations:
              summary: Disk 1 of a has less than 15% free.

  - interval: 1m
    input_series:
      - { series: 'qvol_corrupt_blocks_total{instance="a"}', values: '3 3 4' }
      - { series: 'qvol_replicas{instance="a",condition="lost"}', values: '0x2' }
    alert_rule_test:
      - { alertname: QvolDiskDamage, eval_time: 1m }
      - alertname: QvolDiskDamage
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations:
              summary: The disk of a returned corrupt blocks or lost a replica.

  - interval: 1m
    input_series:
      - { series: 'qvol_resyncs_running{instance="a"}', values: '1x60' }
      - { series: 'qvol_resyncs_waiting{instance="a"}', values: '0x60' }
      - { series: 'qvol_resync_received_bytes_total{instance="a"}', values: '0+100x20 2000x40' }
    alert_rule_test:
      - { alertname: QvolResyncStuck, eval_time: 20m }
      - alertname: QvolResyncStuck
        eval_time: 55m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations:
              summary: The resyncs into a make no progress.

  - interval: 1m
    input_series:
      - { series: 'qvol_nbd_latency_seconds_bucket{instance="a",operation="write",le="0.1"}', values: '0+100x15 1590+90x20' }
      - { series: 'qvol_nbd_latency_seconds_bucket{instance="a",operation="write",le="0.25"}', values: '0+100x36' }
      - { series: 'qvol_nbd_latency_seconds_bucket{instance="a",operation="write",le="+Inf"}', values: '0+100x36' }
    alert_rule_test:
      - { alertname: QvolWriteLatencyHigh, eval_time: 15m }
      - alertname: QvolWriteLatencyHigh
        eval_time: 30m
        exp_alerts:
          - exp_labels: { instance: a, operation: write, severity: warning }
            exp_annotations:
              summary: The 99th percentile of write latency on a is above 100 ms.

  - interval: 1m
    input_series:
      - { series: 'qvol_store_up{instance="a"}', values: '0x14' }
      - { series: 'qvol_store_up{instance="b"}', values: '1x6 0x7' }
      - { series: 'qvol_store_up{instance="c"}', values: '1x14' }
    alert_rule_test:
      - { alertname: QvolStoreUnavailable, eval_time: 6m }
      - alertname: QvolStoreUnavailable
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Most nodes cannot reach the coordination store. Volumes keep serving.

  - interval: 1m
    input_series:
      - { series: 'qvol_certificate_expiry_timestamp_seconds{instance="a"}', values: '2592090x3' }
    alert_rule_test:
      - { alertname: QvolCertificateExpiring, eval_time: 0m }
      - alertname: QvolCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations:
              summary: The certificate of a expires within 30 days.

  - interval: 1m
    input_series:
      - { series: 'qvol_client_certificate_expiry_timestamp_seconds{instance="a",role="etcd-client"}', values: '2592090x3' }
    alert_rule_test:
      - { alertname: QvolClientCertificateExpiring, eval_time: 0m }
      - alertname: QvolClientCertificateExpiring
        eval_time: 3m
        exp_alerts:
          - exp_labels: { role: etcd-client, severity: warning }
            exp_annotations:
              summary: A certificate of the role etcd-client expires within 30 days.

  - interval: 15s
    input_series:
      - { series: 'qvol_volume_without_voters{instance="a",volume="vm"}', values: 1x20 }
      - { series: 'qvol_disk_unavailable{instance="a"}', values: 1x20 }
      - { series: 'qvol_disk_unavailable{instance="b"}', values: 0x20 }
    alert_rule_test:
      - alertname: QvolVolumeWithoutVoters
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: critical, volume: vm }
            exp_annotations: { summary: No intact voter of volume vm answers. }
      - alertname: QvolDiskUnavailable
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: The disk of a hangs or is not open. }
