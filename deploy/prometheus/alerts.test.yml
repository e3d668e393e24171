# promtool test rules alerts.test.yml. Each story checks all that fires, so silence is tested too.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: refusals
    interval: 15s
    input_series:
      - { series: 'cartwheel_refused_writes_total{instance="a"}', values: "0x40 1x80" }
      - { series: 'cartwheel_refused_reads_total{instance="a"}', values: "0x4 1x75 1+5x40" }
    promql_expr_test:
      - { eval_time: 5m, expr: &firing 'count by (alertname, dc, kind) (ALERTS{alertstate="firing"})', exp_samples: [] }
      - { eval_time: 11m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelWritesRefused"}', value: 1 }] }
      - { eval_time: 25m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelReadsRefused"}', value: 1 }] }

  - name: 2% of the requests take 50 to 100 ms, which is too slow only for reads
    interval: 15s
    input_series:
      - { series: 'cartwheel_info{instance="a",cluster="c",dc="west"}', values: "1x40" }
      - { series: 'cartwheel_request_duration_seconds_bucket{instance="a",kind="read",le="0.05"}', values: "0+98x40" }
      - { series: 'cartwheel_request_duration_seconds_bucket{instance="a",kind="read",le="0.1"}', values: "0+100x40" }
      - { series: 'cartwheel_request_duration_seconds_bucket{instance="a",kind="read",le="+Inf"}', values: "0+100x40" }
      - { series: 'cartwheel_request_duration_seconds_bucket{instance="a",kind="write",le="0.05"}', values: "0+98x40" }
      - { series: 'cartwheel_request_duration_seconds_bucket{instance="a",kind="write",le="0.1"}', values: "0+100x40" }
      - { series: 'cartwheel_request_duration_seconds_bucket{instance="a",kind="write",le="+Inf"}', values: "0+100x40" }
    promql_expr_test:
      - eval_time: 8m
        expr: *firing
        exp_samples: [{ labels: '{alertname="CartwheelSlow",dc="west",kind="read"}', value: 1 }]

  - name: west is cut off, so only west is blamed, and holding its hints is no fault
    interval: 1m
    input_series:
      - { series: 'cartwheel_members{instance="east",dc="east"}', values: "1x90" }
      - { series: 'cartwheel_members{instance="central",dc="east"}', values: "1x90" }
      - { series: 'cartwheel_members{instance="west",dc="east"}', values: "1x90" }
      - { series: 'cartwheel_members{instance="east",dc="west"}', values: "1x90" }
      - { series: 'cartwheel_members{instance="central",dc="west"}', values: "1x90" }
      - { series: 'cartwheel_members{instance="west",dc="west"}', values: "1x90" }
      - { series: 'cartwheel_unreachable_members{instance="east",dc="east"}', values: "0x90" }
      - { series: 'cartwheel_unreachable_members{instance="central",dc="east"}', values: "0x90" }
      - { series: 'cartwheel_unreachable_members{instance="west",dc="east"}', values: "1x90" }
      - { series: 'cartwheel_unreachable_members{instance="east",dc="west"}', values: "1x90" }
      - { series: 'cartwheel_unreachable_members{instance="central",dc="west"}', values: "1x90" }
      - { series: 'cartwheel_unreachable_members{instance="west",dc="west"}', values: "0x90" }
      - { series: 'cartwheel_settled{instance="east"}', values: "0x90" }
    promql_expr_test:
      - eval_time: 80m
        expr: *firing
        exp_samples: [{ labels: '{alertname="CartwheelDataCenterUnreachable",dc="west"}', value: 1 }]

  - name: one node's troubles
    interval: 1m
    input_series:
      - { series: 'up{job="cartwheel",instance="b"}', values: "1 0 0 1x7 0x10 1x70" }
      - { series: 'cartwheel_disk_works{instance="a"}', values: "1x25 0x5 1x60" }
      - { series: 'cartwheel_disk_size_bytes{instance="a"}', values: "100x90" }
      - { series: 'cartwheel_disk_free_bytes{instance="a"}', values: "50x35 10x10 50x50" }
      - { series: 'cartwheel_settled{instance="a"}', values: "0x90" }
      - { series: 'cartwheel_unreachable_members{instance="a",dc="east"}', values: "0x90" }
    promql_expr_test:
      - { eval_time: 8m, expr: *firing, exp_samples: [] }
      - { eval_time: 18m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelNodeDown"}', value: 1 }] }
      - { eval_time: 28m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelDiskFailed"}', value: 1 }] }
      - { eval_time: 44m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelDiskFilling"}', value: 1 }] }
      - { eval_time: 70m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelNotSettling"}', value: 1 }] }

  - name: a slip in the tokens file that is mended at once, and one that is not
    interval: 15s
    input_series:
      - { series: 'cartwheel_tokens_file_works{instance="a"}', values: "1x4 0x2 1x12 0x20" }
    promql_expr_test:
      - { eval_time: 2m, expr: *firing, exp_samples: [] }
      - { eval_time: 7m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelTokensFileWrong"}', value: 1 }] }

  - name: disks that are mounted again in time, and disks that are not
    interval: 1m
    input_series:
      - { series: 'cartwheel_awaited_volumes{instance="a"}', values: "2x10 0x10 2x40" }
    promql_expr_test:
      - { eval_time: 35m, expr: *firing, exp_samples: [] }
      - { eval_time: 60m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelVolumesAwaited"}', value: 1 }] }

  - name: a nightly backup, and then a night without
    interval: 1m
    input_series:
      - { series: 'cartwheel_backup_age_seconds{instance="a"}', values: "0+60x1440 0+60x2400" }
    promql_expr_test:
      - { eval_time: 59h, expr: *firing, exp_samples: [] }
      - { eval_time: 61h, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelBackupOld"}', value: 1 }] }

  - name: a long move is no fault until it stops
    interval: 1m
    input_series:
      - { series: 'cartwheel_settled{instance="a"}', values: "0x200" }
      - { series: 'cartwheel_unreachable_members{instance="a",dc="east"}', values: "0x120 1x80" }
      - { series: 'cartwheel_moving_in_partitions{instance="a"}', values: "200-1x120 80x80" }
      - { series: 'cartwheel_moving_out_partitions{instance="a"}', values: "0x200" }
      - { series: 'cartwheel_paired_partitions{instance="a"}', values: "0x200" }
    promql_expr_test:
      - { eval_time: 110m, expr: *firing, exp_samples: [] }
      - { eval_time: 190m, expr: *firing, exp_samples: [{ labels: '{alertname="CartwheelStuck"}', value: 1 }] }
