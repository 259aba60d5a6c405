{{- if and .Values.holder.enabled .Values.hosts }}
  {{- fail "a holder runs in its maker's own Kubernetes, never beside the cluster: give `hosts` or `holder.enabled`" }}
{{- else if .Values.holder.enabled }}
  {{- $server := dict "top" $ "role" "holder" "program" "holder" "name" "holder" "host" "holder" }}
  {{- include "layerfold.server" (merge $server (dict "ports" (dict "main" .Values.holder.port) "data" "/var/lib/layerfold-holder")) }}
{{- else }}
  {{- $hosts := fromToml .Values.hosts }}
  {{- if not (and $hosts.storage $hosts.aggregators $hosts.data_dir) }}
    {{- fail "pass the list that `layerfold certs` wrote: --set-file hosts=certs/hosts.toml" }}
  {{- end }}
  {{- $taken := list "layerfold" "operator" "viewer" }}
  {{- range $role, $listed := dict "storage" $hosts.storage "ledger" $hosts.ledger "aggregator" $hosts.aggregators }}
    {{- $names := list }}
    {{- range $host, $_ := $listed }}
      {{- if not (regexMatch (printf `^[a-z][a-z0-9-]{0,51}(\.%s(\.svc(\..+)?)?)?$` $.Release.Namespace) $host) }}
        {{- fail (printf "%s cannot be a Service's name here: give `layerfold certs` NAME or NAME.%s.svc, with at most 52 characters in NAME" $host $.Release.Namespace) }}
      {{- end }}
      {{- $name := splitList "." $host | first }}
      {{- if has $name $taken }}
        {{- fail (printf "the name %s is taken: each server needs one of its own" $name) }}
      {{- end }}
      {{- $taken = append $taken $name }}
      {{- $names = append $names $name }}
    {{- end }}
    {{- $barred := dict }}
    {{- if and $names (ne $role "aggregator") (ge (int $.Values.sites.least) 3) }}
      {{- include "layerfold.sites" (dict "top" $ "role" $role "names" $names "barred" $barred) }}
    {{- end }}
    {{- range $host, $port := $listed }}
      {{- $name := splitList "." $host | first }}
      {{- $server := dict "program" "storage" "ports" (dict "main" $port "etcd" (add $port 1) "peers" (add $port 2)) }}
      {{- if eq $role "aggregator" }}
        {{- $server = dict "program" "aggregator" "ports" (dict "main" $port "peers" (add $port (ternary 1000 -1000 (le $port 64535)))) }}
      {{- end }}
      {{- include "layerfold.server" (merge (dict "top" $ "role" $role "name" $name "host" $host "data" $hosts.data_dir "barred" (get $barred $name)) $server) }}
    {{- end }}
    {{- if $listed }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: layerfold-{{ $role }}
spec:
  {{- /* `maxUnavailable` would leave a server that has no pod out of the count. */}}
  minAvailable: {{ sub (len $listed) 1 }}
  selector:
    matchLabels: {{- include "layerfold.labels" (dict "top" $ "role" $role) | nindent 6 }}
    matchExpressions: [{key: layerfold/pool, operator: DoesNotExist}]
    {{- end }}
  {{- end }}
{{- end }}
