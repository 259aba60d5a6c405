{{- define "layerfold.probes" -}}
startupProbe:
  httpGet: {scheme: HTTPS, port: main, path: /healthz}
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: 300
livenessProbe:
  httpGet: {scheme: HTTPS, port: main, path: /healthz}
  timeoutSeconds: 10
  failureThreshold: 6
readinessProbe:
  httpGet: {scheme: HTTPS, port: main, path: /readyz}
  periodSeconds: 5
  timeoutSeconds: 5
  failureThreshold: 2
{{- end }}

{{/* One server. Takes `top`, `role`, `program`, `name`, `host`, `ports`, `data`, and the sites that are `barred`. */}}
{{- define "layerfold.server" }}
{{- $values := .top.Values }}
{{- $isAggregator := eq .role "aggregator" }}
{{- $site := get $values.sites.of .name }}
{{- $isStopped := or (eq $values.stop "all") (and $isAggregator (eq $values.stop "aggregators")) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .name }}
  labels: {{- include "layerfold.labels" . | nindent 4 }}
spec:
  {{- /* etcd wants a peer's name to resolve to the address that it calls from, and no node is ready before it does. */}}
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "layerfold.labels" . | nindent 4 }}
  ports:
    {{- range $name, $port := .ports }}
    - {name: {{ $name }}, port: {{ $port }}}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote .name }}
  labels: {{- include "layerfold.labels" . | nindent 4 }}
spec:
  replicas: {{ ternary 0 1 $isStopped }}
  serviceName: {{ quote .name }}
  podManagementPolicy: Parallel
  {{- /* Otherwise a change of values would restart every server at once. upgrade.yaml takes them in turn. */}}
  updateStrategy: {type: {{ ternary "RollingUpdate" "OnDelete" (eq .role "holder") }}}
  selector:
    matchLabels: {{- include "layerfold.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "layerfold.labels" . | nindent 8 }}
      annotations:
        layerfold/address: "{{ .host }}:{{ .ports.main }}"
        {{- /* For the upgrade guard, since an admission hook may rewrite a container's image. */}}
        layerfold/image: {{ quote $values.image }}
        layerfold/release: {{ quote .top.Chart.AppVersion }}
    spec:
      {{- include "layerfold.pod" . | nindent 6 }}
      {{- /* A holder waits up to its `stop_wait_s` if a restart would stall an open round. */}}
      terminationGracePeriodSeconds: {{ ternary 930 90 (eq .role "holder") }}
      {{- if ne .role "holder" }}
      topologySpreadConstraints:
        - topologyKey: {{ quote $values.sites.label }}
          maxSkew: 1
          {{- if $isAggregator }}
          whenUnsatisfiable: ScheduleAnyway
          {{- else }}
          whenUnsatisfiable: DoNotSchedule
          minDomains: {{ ternary $values.sites.least 1 (empty (or $site .barred)) }}
          {{- end }}
          labelSelector:
            matchLabels: {{- include "layerfold.labels" (omit . "name") | nindent 14 }}
      affinity:
        {{- if or $site .barred }}
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - key: {{ quote $values.sites.label }}
                    operator: {{ ternary "NotIn" "In" (empty $site) }}
                    values: {{ toJson (ternary .barred (list $site) (empty $site)) }}
        {{- end }}
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: layerfold}
                matchExpressions:
                  - key: app.kubernetes.io/component
                    operator: In
                    values: {{ ternary "[aggregator]" "[storage, ledger]" $isAggregator }}
      {{- end }}
      containers:
        - {{- include "layerfold.container" . | nindent 10 }}
          args: [layerfold, {{ .program }}, --config, /etc/layerfold/{{ .program }}.toml]
          ports:
            {{- range $name, $port := .ports }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          {{- include "layerfold.probes" . | nindent 10 }}
      volumes:
        - {name: keys, secret: {secretName: layerfold-{{ .name }}, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
  {{- if $isAggregator }}
        - {name: data, emptyDir: {}}
  {{- else }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {{- include "layerfold.claim" . | nindent 8 }}
  {{- end }}
{{- end }}
