{{- $isHolder := .Values.holder.enabled -}}
apiVersion: v1
kind: Service
metadata:
  name: layerfold
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  {{- /* A cut upload resumes only where it began. */}}
  {{- $isFree := or $isHolder (contains "-eks-" .Capabilities.KubeVersion.Version) }}
  sessionAffinity: {{ .Values.service.sessionAffinity | default (ternary "None" "ClientIP" $isFree) }}
  {{- if ne .Values.service.type "ClusterIP" }}
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "layerfold.labels" (dict "top" $ "role" (ternary "holder" "aggregator" $isHolder)) | nindent 4 }}
  ports:
    - {name: main, port: {{ ternary .Values.holder.port .Values.service.port $isHolder }}, targetPort: main}
