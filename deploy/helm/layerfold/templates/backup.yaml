{{- if and .Values.hosts .Values.backup.enabled }}
{{- $own := dict "top" $ "role" "backup" "data" "/var/lib/layerfold" -}}
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: layerfold-backup
  annotations: {helm.sh/resource-policy: keep}
spec: {{- include "layerfold.claim" $own | nindent 2 }}
---
apiVersion: batch/v1
kind: CronJob
metadata:
  name: layerfold-backup
spec:
  schedule: {{ quote .Values.backup.schedule }}
  suspend: {{ ne .Values.stop "none" }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      {{- /* One that is stuck would keep out all later ones. The next goes on from the files that this one copied. */}}
      activeDeadlineSeconds: 86400
      template:
        metadata:
          labels: {{- include "layerfold.labels" $own | nindent 12 }}
        spec:
          {{- include "layerfold.pod" $own | nindent 10 }}
          restartPolicy: Never
          containers:
            - {{- include "layerfold.container" $own | nindent 14 }}
              args:
                - layerfold
                - backup
                - {{ $own.data }}/backups
                {{- range $flag, $value := dict "keep" .Values.backup.keep "keep-days" .Values.backup.keepDays "versions" .Values.backup.versions }}
                {{- if $value }}
                - --{{ $flag }}={{ int $value }}
                {{- end }}
                {{- end }}
                {{- with .Values.backup.to }}
                - {{ printf "--to=%s" . | quote }}
                - --encrypt-to={{ required "backup.to needs backup.encryptTo, since a backup has the cluster's secret keys" $.Values.backup.encryptTo }}
                {{- end }}
              {{- with .Values.backup.storeSecret }}
              envFrom: [{secretRef: {name: {{ quote . }}}}]
              {{- end }}
          volumes:
            - name: keys
              secret: {{- include "layerfold.storageKeys" . | nindent 16 }}
            - {name: tmp, emptyDir: {}}
            - {name: data, persistentVolumeClaim: {claimName: layerfold-backup}}
{{- end }}
