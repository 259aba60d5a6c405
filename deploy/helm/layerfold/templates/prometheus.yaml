{{- if and .Values.hosts .Values.prometheus.enabled -}}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: layerfold
  labels: {{ toJson .Values.prometheus.labels }}
spec:
  groups: {{- (.Files.Get "alerts.yml" | fromYaml).groups | required "the chart's alerts.yml must be a link to deploy/alerts.yml" | toYaml | nindent 4 }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: layerfold
  labels: {{ toJson .Values.prometheus.labels }}
spec:
  selector:
    matchLabels: {{- include "layerfold.labels" (dict "top" $ "role" "aggregator") | nindent 6 }}
  podMetricsEndpoints:
    - port: main
      scheme: https
      interval: 15s
      tlsConfig: {ca: {secret: {name: layerfold-viewer, key: ca.crt}}}
      authorization: {credentials: {name: layerfold-viewer, key: viewer.token}}
      relabelings:
        {{- /* The rules know this job, and a certificate has its host's name and not the pod's address. */}}
        - {targetLabel: job, replacement: layerfold}
        - {targetLabel: __address__, sourceLabels: [__meta_kubernetes_pod_annotation_layerfold_address]}
{{- end }}
