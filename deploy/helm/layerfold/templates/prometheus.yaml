{{- if .Values.prometheus.enabled }}
{{- $isHolder := .Values.holder.enabled }}
{{- $groups := list }}
{{- range (.Files.Get "alerts.yml" | fromYaml).groups | required "the chart's alerts.yml must be a link to deploy/alerts.yml" }}
  {{- if eq $isHolder (eq .name "layerfold-holder") }}
    {{- /* A rule sees all of its Prometheus's series, and a sound cluster's would hide a dead one. */}}
    {{- range .rules }}
      {{- $own := printf `${1}{namespace="%s",${3}}` $.Release.Namespace }}
      {{- $_ := set . "expr" (regexReplaceAll `\b(layerfold_\w+|process_\w+|up)\b(\{([^}]*)\})?` .expr $own) }}
      {{- $_ = set .labels "namespace" $.Release.Namespace }}
    {{- end }}
    {{- $groups = append $groups . }}
  {{- end }}
{{- end -}}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: layerfold
  labels: {{ toJson .Values.prometheus.labels }}
spec:
  groups: {{- toYaml $groups | nindent 4 }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: layerfold
  labels: {{ toJson .Values.prometheus.labels }}
spec:
  selector:
    matchLabels: {{- include "layerfold.labels" (dict "top" $ "role" (ternary "holder" "aggregator" $isHolder)) | nindent 6 }}
  podMetricsEndpoints:
    - port: main
      scheme: https
      interval: 15s
      tlsConfig:
        ca: {secret: {name: layerfold-{{ ternary "holder" "viewer" $isHolder }}, key: ca.crt}}
        serverName: {{ quote .Values.prometheus.serverName }}
      {{- if not $isHolder }}
      authorization: {credentials: {name: layerfold-viewer, key: viewer.token}}
      {{- end }}
      relabelings:
        {{- /* The rules know these jobs. */}}
        - {targetLabel: job, replacement: {{ ternary "layerfold-holder" "layerfold" $isHolder }}}
        - {targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_annotation_layerfold_address]}
{{- end }}
