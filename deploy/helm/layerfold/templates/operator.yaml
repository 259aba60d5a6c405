{{- if and .Values.hosts .Values.operator.enabled }}
{{- $own := dict "top" $ "role" "operator" "data" "/var/lib/layerfold" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: operator
spec:
  serviceName: operator
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "layerfold.labels" $own | nindent 6 }}
  template:
    metadata:
      labels: {{- include "layerfold.labels" $own | nindent 8 }}
    spec:
      {{- include "layerfold.pod" $own | nindent 6 }}
      containers:
        - {{- include "layerfold.container" $own | nindent 10 }}
          args: [sleep, infinity]
      volumes:
        - {name: keys, secret: {secretName: layerfold-operator, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
        {{- if .Values.operator.withBackups }}
        - {name: data, persistentVolumeClaim: {claimName: layerfold-backup}}
        {{- else }}
        - {name: data, emptyDir: {}}
        {{- end }}
{{- end }}
