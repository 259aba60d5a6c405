# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a sound cluster raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x120}
      - {series: layerfold_cluster_ledger_up, values: 1x120}
      - {series: layerfold_cluster_backup_time_seconds, values: 0x120}
      - {series: layerfold_cluster_disks_full_in_seconds, values: 1e9x120}
      - {series: 'layerfold_cluster_certificate_expiry_seconds{holder="a"}', values: 3888000x120} # in 45 days
      - {series: 'layerfold_cluster_outside_certificate_due_seconds{holder="a"}', values: 2916000x120}
      - {series: 'layerfold_cluster_certificate_due_seconds{holder="a"}', values: 1e8x120}
      - {series: 'layerfold_cluster_evaluated_loss{maker="acme"}', values: 4-0.01x120}
      - {series: 'layerfold_cluster_maker_phones{maker="acme"}', values: 0x9 5x9 0x9 5x90}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 29m}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 2h}

  - name: a pause explains a late round and a silent maker
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x60}
      - {series: layerfold_cluster_paused, values: 1x60}
      - {series: layerfold_cluster_round_late_seconds, values: 0+60x60}
      - {series: 'layerfold_cluster_maker_phones{maker="acme"}', values: 0x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h}

  - name: one model that is sound or paused does not hide another
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x60}
      - {series: 'layerfold_cluster_paused{model="de"}', values: 1x60}
      - {series: 'layerfold_cluster_stalled{model="de"}', values: 0x60}
      - {series: 'layerfold_cluster_paused{model="fr"}', values: 0x60}
      - {series: 'layerfold_cluster_stalled{model="fr"}', values: 1x60}
      - {series: 'layerfold_cluster_round_late_seconds{model="fr"}', values: 0+60x60}
    promql_expr_test:
      - {expr: 'count by (model) (ALERTS)', eval_time: 1h, exp_samples: [{labels: '{model="fr"}', value: 2}]}

  - name: a loss that a revert or other text has raised is no alarm
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x120}
      - {series: 'layerfold_cluster_evaluated_loss{maker="acme"}', values: 3x10 4-0.001x110}
      - {series: 'layerfold_cluster_evaluated_loss_rise{maker="acme"}', values: 0x120}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h}

  - name: one aggregator that is cut off does not page for a sound node
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x60}
      - {series: 'layerfold_cluster_storage_ready{instance="a", node="s"}', values: 0x60}
      - {series: 'layerfold_cluster_storage_ready{instance="b", node="s"}', values: 1x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1h}

  - name: a holder's own certificate
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x9}
      - {series: 'layerfold_holder_certificate_due_seconds{instance="h"}', values: 60x9}
      - {series: 'layerfold_holder_certificate_due_seconds{instance="sound"}', values: 1e6x9}
    promql_expr_test:
      - {expr: 'count by (instance) (ALERTS)', eval_time: 5m, exp_samples: [{labels: '{instance="h"}', value: 1}]}

  - name: every rule fires
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 0x1700}
      - {series: 'process_start_time_seconds{job="layerfold"}', values: 0+60x1700}
      - {series: 'layerfold_refusals_total{reason="overloaded"}', values: 0+600x1700}
      - {series: layerfold_cluster_ledger_up, values: 0x1700}
      - {series: layerfold_cluster_stalled, values: 1x1700}
      - {series: layerfold_cluster_paused, values: 0x1700}
      - {series: layerfold_cluster_round_late_seconds, values: 0+60x1700}
      - {series: layerfold_cluster_warnings, values: 1x1700}
      - {series: 'layerfold_cluster_loss_rise{maker="acme"}', values: 0.1x1700}
      - {series: 'layerfold_cluster_evaluated_loss_rise{maker="acme"}', values: 0.02x1700}
      - {series: 'layerfold_cluster_maker_phones{maker="acme"}', values: 0x1700}
      - {series: layerfold_cluster_epsilon_spent, values: 7.9x1700}
      - {series: layerfold_cluster_epsilon_budget, values: 8x1700}
      - {series: 'layerfold_cluster_aggregator_up{aggregator="a"}', values: 0x1700}
      - {series: 'layerfold_cluster_storage_ready{node="s"}', values: 0x1700}
      - {series: 'layerfold_cluster_storage_recent_starts{node="s"}', values: 9x1700}
      - {series: 'layerfold_cluster_storage_free_bytes{node="s"}', values: 1e9x1700}
      - {series: layerfold_cluster_disks_full_in_seconds, values: 3600x1700}
      - {series: 'layerfold_cluster_certificate_due_seconds{holder="a"}', values: 60x1700}
      - {series: 'layerfold_cluster_outside_certificate_due_seconds{holder="a"}', values: 60x1700}
      - {series: layerfold_cluster_backup_time_seconds, values: 0x1700}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 28h, exp_samples: [{value: 20}]}

  - name: aggregators that stay full open a ticket, and one that is full beside idle ones does not
    interval: 1m
    input_series:
      - {series: 'up{job="layerfold"}', values: 1x90}
      - {series: 'layerfold_load{instance="a"}', values: 0.9x90}
      - {series: 'layerfold_load{instance="b"}', values: 0.1x45 0.8x45}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 45m}
      - {expr: 'count(ALERTS{alertname="LayerfoldAggregatorsFull", alertstate="firing"})', eval_time: 80m, exp_samples: [{value: 1}]}
