# Example alert rules for the scrape job in prometheus.yml. The times suit rounds of ten minutes.
# Every aggregator reports the whole cluster, so the rules take the worst of what they say. But one that is cut off
# sees sound nodes as down, so for nodes and stalls they take the best.
groups:
  - name: layerfold-rounds
    rules:
      - alert: LayerfoldLedgerDown
        expr: max(layerfold_cluster_ledger_up) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No aggregator can read a round from the ledger, so rounds have stopped. `layerfold status` says what helps. If it only waits for silent nodes, `layerfold nodes declare-lost NAME...` goes on without them.
      - alert: LayerfoldRoundStalled
        expr: min by (model) (layerfold_cluster_stalled) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: The round{{ with $labels.model }} of {{ . }}{{ end }} needs an operator. `layerfold status{{ with $labels.model }} --name {{ . }}{{ end }}` says what helps.
      - alert: LayerfoldRoundLate
        expr: max by (model) (layerfold_cluster_round_late_seconds) > 600 unless max by (model) (layerfold_cluster_paused) == 1
        labels: {severity: page}
        annotations:
          summary: The round{{ with $labels.model }} of {{ . }}{{ end }} is {{ $value | humanizeDuration }} late. `layerfold status{{ with $labels.model }} --name {{ . }}{{ end }}` says why.
      - alert: LayerfoldOverloaded
        expr: sum(rate(layerfold_refusals_total{reason="overloaded"}[10m])) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Phones are being turned away. `layerfold status` names the slowest stage.
      - alert: LayerfoldWarnings
        expr: max by (model) (layerfold_cluster_warnings) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "`layerfold status{{ with $labels.model }} --name {{ . }}{{ end }}` has had warnings for an hour."

  - name: layerfold-learning
    rules:
      - alert: LayerfoldLossRising
        expr: max by (maker, model) (layerfold_cluster_loss_rise) > 0
        labels: {severity: page}
        annotations:
          summary: The loss{{ with $labels.model }} of {{ . }}{{ end }} on the phones of {{ $labels.maker }} has stayed {{ $value | printf "%.3f" }} above its best.
      - alert: LayerfoldEvaluatedLossRising
        expr: max by (maker, model) (layerfold_cluster_evaluated_loss_rise) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The held-out loss of {{ $labels.maker }}{{ with $labels.model }} in {{ . }}{{ end }} has stayed {{ $value | printf "%.3f" }} above its best.
      - alert: LayerfoldMakerSilent
        expr: max by (maker) (layerfold_cluster_maker_phones) == 0 unless on () min(max by (model) (layerfold_cluster_paused)) == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: No phone of {{ $labels.maker }} has been counted for half an hour.
      - alert: LayerfoldPrivacyBudgetLow
        expr: max by (model) (layerfold_cluster_epsilon_spent / layerfold_cluster_epsilon_budget) > 0.95
        labels: {severity: ticket}
        annotations:
          summary: The privacy budget{{ with $labels.model }} of {{ . }}{{ end }} is nearly spent. Rounds stop when it is.

  - name: layerfold-servers
    rules:
      - alert: LayerfoldNoAggregator
        expr: absent(up{job="layerfold"} == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No aggregator answers, or the viewer's token has expired.
      - alert: LayerfoldAggregatorLost
        expr: min by (aggregator) (layerfold_cluster_aggregator_up) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Aggregator {{ $labels.aggregator }} is gone or not ready. `layerfold status` says why.
      - alert: LayerfoldAggregatorsFull
        expr: avg(layerfold_load) > 0.55
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: The aggregators' load is {{ $value | printf "%.2f" }}, so the loss of a site would shrink the rounds. Add some, or see why their pool does not grow.
      - alert: LayerfoldAggregatorRestarting
        expr: changes(process_start_time_seconds{job="layerfold"}[10m]) >= 3
        labels: {severity: ticket}
        annotations:
          summary: The aggregator at {{ $labels.instance }} keeps restarting. Its log says why.
      - alert: LayerfoldStorageNodeNotReady
        expr: max by (node) (layerfold_cluster_storage_ready) == 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Storage node {{ $labels.node }} is not ready, so there is one copy fewer.
      - alert: LayerfoldStorageNodeRestarting
        expr: max by (node) (layerfold_cluster_storage_recent_starts) >= 4
        labels: {severity: ticket}
        annotations:
          summary: Storage node {{ $labels.node }} keeps restarting. Its log says why.
      - alert: LayerfoldDiskFilling
        expr: min(layerfold_cluster_disks_full_in_seconds) < 14 * 86400
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: A storage disk will be full in {{ $value | humanizeDuration }}. See `layerfold retention --help`.
      - alert: LayerfoldDiskFullToday
        expr: min(layerfold_cluster_disks_full_in_seconds) < 12 * 3600
        for: 2m
        labels: {severity: page}
        annotations:
          summary: In {{ $value | humanizeDuration }} a storage disk will have no room for a round. See `layerfold retention --help`.
      - alert: LayerfoldDiskNearlyFull
        expr: min by (node) (layerfold_cluster_storage_free_bytes) < 10e9
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Node {{ $labels.node }} has {{ $value | humanize }}B left.
      - alert: LayerfoldCertificateExpiring
        expr: min by (holder) (layerfold_cluster_certificate_due_seconds) < time()
        labels: {severity: ticket}
        annotations:
          summary: A certificate of {{ $labels.holder }} ends within 60 days. Run `layerfold certs FOLDER`, and copy the folders.
      - alert: LayerfoldOutsideCertificateExpiring
        expr: min by (holder) (layerfold_cluster_outside_certificate_due_seconds) < time()
        labels: {severity: ticket}
        annotations:
          summary: A certificate of {{ $labels.holder }} is near its end, and is not from the cluster's authority. Have its issuer renew it, and replace its files.
      - alert: LayerfoldBackupOld
        expr: time() - max(layerfold_cluster_backup_time_seconds) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No backup has finished in the last day. Run `layerfold backup FOLDER`.
      - alert: LayerfoldKeyHolderDown
        expr: max by (holder) (layerfold_cluster_key_holder_ready) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Key holder {{ $labels.holder }} is not ready. `layerfold holders list` says why.
      - alert: LayerfoldBucketsDropped
        expr: max by (why) (layerfold_cluster_last_dropped_layers{why!~"too_small|lopsided"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Masked rounds keep dropping buckets as {{ $labels.why }}. Each maker sees its own at /v1/maker.

  - name: layerfold-holder  # For whoever scrapes a key holder.
    rules:
      - alert: LayerfoldHolderCertificateExpiring
        expr: layerfold_holder_certificate_due_seconds < time()
        labels: {severity: ticket}
        annotations:
          summary: The certificate of key holder {{ $labels.instance }} is near its end. Get new files from its issuer, who is usually the operator.
      - alert: LayerfoldSecondPlan
        expr: layerfold_holder_second_plans_total > 0
        labels: {severity: page}
        annotations:
          summary: Key holder {{ $labels.instance }} was asked to open a round in a second way, which could expose a phone.
