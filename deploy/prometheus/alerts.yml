# Scrape every node's /metrics as job="cartwheel". docs/runbook.md says what to do about each alert.
groups:
  - name: cartwheel
    rules:
      # Histograms are added up before a percentile is taken, for each data center.
      - record: dc_kind:cartwheel_request_duration_seconds:p99
        expr: >
          histogram_quantile(0.99, sum by (cluster, dc, kind, le) (
            rate(cartwheel_request_duration_seconds_bucket[1m])
            * on (instance) group_left (cluster, dc) max by (instance, cluster, dc) (cartwheel_info)))

      - alert: CartwheelWritesRefused
        expr: increase(cartwheel_refused_writes_total[2m]) > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot reach W nodes, and is refusing writes" }

      - alert: CartwheelReadsRefused
        expr: rate(cartwheel_refused_reads_total[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is refusing reads" }

      - alert: CartwheelSlow
        expr: >
          dc_kind:cartwheel_request_duration_seconds:p99{kind="read"} > 0.05
          or dc_kind:cartwheel_request_duration_seconds:p99{kind="write"} > 0.1
        for: 3m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.kind }} p99 in {{ $labels.dc }} is over its limit" }

      # Most nodes elsewhere must agree: one that is itself cut off thinks that everyone else is gone.
      - alert: CartwheelDataCenterUnreachable
        expr: avg by (dc) (cartwheel_unreachable_members == bool (cartwheel_members > 0)) > 0.5
        for: 1m
        labels: { severity: page }
        annotations: { summary: "most nodes can reach no node in {{ $labels.dc }}" }

      - alert: CartwheelNodeDown
        expr: up{job="cartwheel"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: CartwheelDiskFailed
        expr: cartwheel_disk_works == 0 or cartwheel_disk_full == 1 or cartwheel_holed_partitions > 0 or increase(cartwheel_disk_failures_total[15m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "the disk of {{ $labels.instance }} has failed or was found damaged" }

      # A node with no token left cannot be scraped, and shows as CartwheelNodeDown.
      - alert: CartwheelTokensFileWrong
        expr: cartwheel_tokens_file_works == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "the tokens file of {{ $labels.instance }} is wrong, or open to every user" }

      # Hints never expire, so an outage needs room.
      - alert: CartwheelDiskFilling
        expr: cartwheel_disk_free_bytes / cartwheel_disk_size_bytes < 0.2
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "the disk of {{ $labels.instance }} is more than 80% full" }

      # Nothing else ends this wait. The delay leaves time to mount a disk that was forgotten.
      - alert: CartwheelVolumesAwaited
        expr: max(cartwheel_awaited_volumes) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "no expired cart is destroyed until {{ $value }} old disks are back or given up" }

      # For nightly backups. Drop it if you take none with `cartwheel backup`.
      - alert: CartwheelBackupOld
        expr: cartwheel_backup_age_seconds > 36 * 3600
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has been in no complete backup for 36 hours" }

      # Replicas are promised to agree within two hours of healing. This leaves one in which to act. A node whose
      # partitions are moving is never settled, and in a large cluster some always are.
      - alert: CartwheelNotSettling
        expr: >
          cartwheel_settled == 0 and on (instance) sum by (instance) (cartwheel_unreachable_members) == 0
          unless on (instance) cartwheel_moving_in_partitions + cartwheel_moving_out_partitions + cartwheel_paired_partitions > 0
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} reaches every member, but has not settled for an hour" }

      # Whoever else is down or moving, some partition should be done with every hour.
      - alert: CartwheelStuck
        expr: >
          (min_over_time(cartwheel_catching_up_partitions[30m]) > 0 and resets(cartwheel_catching_up_partitions[30m]) == 0)
          or (min_over_time(cartwheel_moving_in_partitions[30m]) > 0 and resets(cartwheel_moving_in_partitions[30m]) == 0)
          or (min_over_time(cartwheel_moving_out_partitions[30m]) > 0 and resets(cartwheel_moving_out_partitions[30m]) == 0)
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has partitions to catch up on or move, and they are getting no fewer" }
