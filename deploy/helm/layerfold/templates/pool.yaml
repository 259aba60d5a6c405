{{- /* The aggregators of each `layerfold certs --pool`. Their pods share one Secret, and come and go with the load. */}}
{{- $hosts := fromToml .Values.hosts }}
{{- $taken := list "layerfold" "operator" "viewer" }}
{{- range $host, $_ := merge (dict) ($hosts.storage | default dict) ($hosts.ledger | default dict) ($hosts.aggregators | default dict) }}
  {{- $taken = append $taken (splitList "." $host | first) }}
{{- end }}
{{- range $host, $port := $hosts.pools }}
  {{- $name := splitList "." $host | first }}
  {{- if or (has $name $taken) (not (regexMatch `^[a-z][a-z0-9-]{0,44}$` $name)) }}
    {{- fail (printf "the pool %s needs a name of its own, which begins with a letter and has at most 45 characters before any dot" $host) }}
  {{- end }}
  {{- $taken = append $taken $name }}
  {{- if gt (int $.Values.pool.least) (int $.Values.pool.most) }}
    {{- fail "pool.least is more than pool.most" }}
  {{- end }}
  {{- $server := dict "top" $ "role" "aggregator" "program" "aggregator" "name" $name "data" $hosts.data_dir }}
  {{- /* To stop, it is left out: `replicas` belongs to the autoscaler, and Helm may not write it. */}}
  {{- if eq $.Values.stop "none" }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ quote $name }}
  labels: {{- include "layerfold.labels" $server | nindent 4 }}
spec:
  {{- /* No two aggregators share a machine, so an old pod must make room, unless it may be the only one. */}}
  {{- $hasOthers := or $hosts.aggregators (gt (int $.Values.pool.least) 1) }}
  strategy:
    type: RollingUpdate
    rollingUpdate: {maxSurge: {{ $hasOthers | empty | ternary 1 0 }}, maxUnavailable: {{ $hasOthers | empty | ternary 0 1 }}}
  {{- /* Models move to a new aggregator about 10 s after it has come. */}}
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "layerfold.labels" $server | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "layerfold.labels" $server | nindent 8 }}
        layerfold/pool: {{ quote $name }}
      annotations:
        layerfold/image: {{ quote $.Values.image }}
        layerfold/release: {{ quote $.Chart.AppVersion }}
    spec:
      {{- include "layerfold.pod" $server | nindent 6 }}
      terminationGracePeriodSeconds: 90
      topologySpreadConstraints:
        - topologyKey: {{ quote $.Values.sites.label }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "layerfold.labels" (omit $server "name") | nindent 14 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: layerfold, app.kubernetes.io/component: aggregator}
      containers:
        - {{- include "layerfold.container" $server | nindent 10 }}
          args: [layerfold, aggregator, --config, /etc/layerfold/aggregator.toml]
          ports:
            - {name: main, containerPort: {{ $port }}}
            - {name: peers, containerPort: {{ add $port (ternary 1000 -1000 (le $port 64535)) }}}
          {{- /* The balancer goes on sending phones for a moment after the pod has been told to end. */}}
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          {{- include "layerfold.probes" $server | nindent 10 }}
      volumes:
        - {name: keys, secret: {secretName: layerfold-{{ $name }}, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
        - {name: data, emptyDir: {}}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ quote $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ quote $name }}}
  minReplicas: {{ $.Values.pool.least }}
  maxReplicas: {{ $.Values.pool.most }}
  metrics:
    - type: Pods
      pods:
        metric: {name: layerfold_load}
        target: {type: AverageValue, averageValue: {{ printf "%dm" (int (round (mulf $.Values.pool.load 1000) 0)) }}}
  behavior:
    {{- /* A change takes about a minute to show in the figure. */}}
    scaleUp:
      policies: [{type: Pods, value: 4, periodSeconds: 60}, {type: Percent, value: 100, periodSeconds: 60}]
    scaleDown:
      stabilizationWindowSeconds: {{ $.Values.pool.shrinkAfterSeconds }}
      policies: [{type: Percent, value: 25, periodSeconds: 60}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: layerfold-pool-{{ $name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "layerfold.labels" $server | nindent 6 }}
  {{- end }}
{{- end }}
