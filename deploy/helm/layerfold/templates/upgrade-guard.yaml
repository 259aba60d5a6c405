{{- /* Servers of two releases must never meet. A pod that is still draining counts, and so does one yet to be made. */}}
{{- if ne .Values.stop "all" }}
  {{- $pods := (lookup "v1" "Pod" .Release.Namespace "").items | default list }}
  {{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
    {{- if .spec.replicas }}
      {{- $pods = append $pods .spec.template }}
    {{- end }}
  {{- end }}
  {{- range $pods }}
    {{- $image := dig "metadata" "annotations" "layerfold/image" $.Values.image . }}
    {{- $release := dig "metadata" "annotations" "layerfold/release" $.Chart.AppVersion . }}
    {{- if or (ne $image $.Values.image) (ne $release $.Chart.AppVersion) }}
      {{- fail (printf "%s still runs %s, and an upgrade stops every server first. With that image and its chart, --set stop=aggregators and then stop=all, and wait until the pods are gone" (get .metadata.labels "layerfold/server") $image) }}
    {{- end }}
  {{- end }}
  {{- /* A rollback renders nothing. Its hook first writes its image over the running one's, which is refused if they differ. */}}
  {{- range list (dict) (dict "helm.sh/hook" "pre-rollback" "helm.sh/hook-delete-policy" "hook-failed") }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: layerfold-image-changes-only-with-stop-all
  annotations: {{ toJson . }}
immutable: true
data: {runs: {{ printf "layerfold %s from %s" $.Chart.AppVersion $.Values.image | quote }}}
  {{- end }}
{{- end }}
