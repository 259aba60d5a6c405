{{/* Every later chart must keep these words. */}}
{{- define "layerfold.rolling" }}layerfold 0.7.0 or later{{ end }}

{{/* Neither the operator's key nor the seal key. */}}
{{- define "layerfold.storageKeys" -}}
secretName: layerfold-operator
defaultMode: 0440
items:
  {{- range list "operator.toml" "ca.crt" "cluster.crt" "cluster.key" }}
  - {key: {{ . }}, path: {{ . }}}
  {{- end }}
{{- end }}

{{/* Each of these takes a dict with `top`, the chart's context, and `role`. */}}

{{- define "layerfold.labels" -}}
app.kubernetes.io/name: layerfold
app.kubernetes.io/instance: {{ .top.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- with .name }}
layerfold/server: {{ quote . }}
{{- end }}
{{- end }}

{{- define "layerfold.claim" -}}
{{- $disk := (get .top.Values .role).disk -}}
accessModes: [ReadWriteOnce]
resources: {requests: {storage: {{ quote $disk.size }}}}
{{- with $disk.class }}
storageClassName: {{ quote . }}
{{- end }}
{{- end }}

{{- define "layerfold.pod" -}}
{{- $own := get .top.Values .role -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .top.Values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* Also takes `data`, the path of the volume of that name. */}}
{{- define "layerfold.container" -}}
name: {{ .role }}
image: {{ required "set `image` to one built from deploy/Dockerfile" .top.Values.image | quote }}
{{- /* A core file would hold updates and keys, and a pod has no field for that limit. Only a limit of 1 also stops
a dump to a pipe. Where the machine's hard limit is 0, the dump is left without memory instead. */}}
command:
  - tini
  - --
  - sh
  - -ec
  - |
    {{- if .program }}
    {{- /* The upgrade guard sees neither what a tag holds, nor anything under `helm template`. */}}
    own=`layerfold --version`
    if [ "$own" != {{ printf "layerfold %s" .top.Chart.AppVersion | squote }} ]; then
      echo "Not started: the image has $own, and the chart is of {{ .top.Chart.AppVersion }}. An image needs the chart of its release." >&2
      exit 1
    fi
    if [ "$OTHERS_RUN" != {{ include "layerfold.rolling" . | squote }} ]; then
      echo "Not started: the cluster runs $OTHERS_RUN. An upgrade from that release needs stop=all first." >&2
      exit 1
    fi
    {{- end }}
    if prlimit --core=1 true; then exec prlimit --core=1 "$@"; fi
    echo 0 >/proc/self/coredump_filter
    exec "$@"
  - sh
{{- if .program }}
env: [{name: OTHERS_RUN, valueFrom: {configMapKeyRef: {name: layerfold-image-changes-only-with-stop-all, key: runs}}}]
{{- else }}
env: [{name: LAYERFOLD_CONFIG, value: /etc/layerfold/operator.toml}]
{{- end }}
workingDir: /tmp
resources: {{ toJson (get .top.Values .role).resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  {{- /* With a subPath, renewed certificates would never arrive. */}}
  - {name: keys, mountPath: /etc/layerfold, readOnly: true}
  - {name: data, mountPath: {{ quote .data }}}
  - {name: tmp, mountPath: /tmp}
{{- end }}
