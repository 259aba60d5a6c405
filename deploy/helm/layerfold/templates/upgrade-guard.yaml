{{- /* Releases before 0.7.0 run beside no other. A pod that is still draining counts, and so does one yet to be made. */}}
{{- if ne .Values.stop "all" }}
  {{- $pods := (lookup "v1" "Pod" .Release.Namespace "").items | default list }}
  {{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
    {{- if .spec.replicas }}
      {{- $pods = append $pods .spec.template }}
    {{- end }}
  {{- end }}
  {{- range $pods }}
    {{- $image := dig "metadata" "annotations" "layerfold/image" "" . }}
    {{- if and $image (semverCompare "<0.7.0-0" (dig "metadata" "annotations" "layerfold/release" "0.0.0" .)) }}
      {{- fail (printf "%s still runs %s, and an upgrade from that release stops every server first. With that image and its chart, --set stop=aggregators and then stop=all, and wait until the pods are gone" (get .metadata.labels "layerfold/server") $image) }}
    {{- end }}
  {{- end }}
  {{- /* The chart of 0.6.0 has other data under this name. So neither `helm template` nor a rollback can mix the two. */}}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: layerfold-image-changes-only-with-stop-all
immutable: true
data: {runs: {{ include "layerfold.rolling" . | quote }}}
{{- end }}
