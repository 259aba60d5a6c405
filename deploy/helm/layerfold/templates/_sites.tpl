{{/*
A spread is judged only as a pod is placed, and a node that this upgrade removes still counts then.
So when one goes, this checks those that stay, and notes in `barred` the sites that a new one must avoid.
Takes `top`, `role`, `names` and `barred`.
*/}}
{{- define "layerfold.sites" }}
  {{- $sites := .top.Values.sites }}
  {{- $before := list }}
  {{- range (lookup "apps/v1" "StatefulSet" .top.Release.Namespace "").items }}
    {{- $labels := .metadata.labels | default dict }}
    {{- if and (get $labels "layerfold/server") (eq (get $labels "app.kubernetes.io/component") $.role) }}
      {{- $before = append $before .metadata.name }}
    {{- end }}
  {{- end }}
  {{- $new := .names }}
  {{- $staying := list }}
  {{- range $before }}
    {{- $new = without $new . }}
    {{- if has . $.names }}{{ $staying = append $staying . }}{{ end }}
  {{- end }}
  {{- $chosen := list }}
  {{- range .names }}{{ with get $sites.of . }}{{ $chosen = append $chosen . }}{{ end }}{{ end }}
  {{- range $chosen }}
    {{- if gt (mul 2 (sub (len $chosen) (len (without $chosen .)))) (len $.names) }}
      {{- fail (printf "sites.of gives site %s most of the %s nodes" . $.role) }}
    {{- end }}
  {{- end }}
  {{- if lt (len $staying) (len $before) }}
    {{- if gt (len $new) 1 }}
      {{- fail (printf "replace one %s node at a time, or a site could get most of them" .role) }}
    {{- end }}
    {{- $counts := dict }}
    {{- range $name := $staying }}
      {{- $site := get $sites.of $name }}
      {{- if not $site }}
        {{- with dig "spec" "nodeName" "" (lookup "v1" "Pod" $.top.Release.Namespace (printf "%s-0" $name)) }}
          {{- $site = dig "metadata" "labels" $sites.label "" (lookup "v1" "Node" "" .) }}
        {{- end }}
      {{- end }}
      {{- $_ := required (printf "%s is on no machine, so its site is unknown: --set sites.of.%s=SITE" $name $name) $site }}
      {{- $_ = set $counts $site (add1 (get $counts $site | default 0)) }}
    {{- end }}
    {{- $full := list }}
    {{- range $site, $count := $counts }}
      {{- if gt (mul 2 $count) (len $.names) }}
        {{- fail (printf "site %s would have %d of the %d %s nodes. First add one elsewhere, with --set sites.of.NAME=SITE" $site $count (len $.names) $.role) }}
      {{- else if gt (mul 2 (add1 $count)) (len $.names) }}
        {{- $full = append $full $site }}
      {{- end }}
    {{- end }}
    {{- range $new }}
      {{- if has (get $sites.of .) $full }}
        {{- fail (printf "with %s, site %s would have most of the %s nodes" . (get $sites.of .) $.role) }}
      {{- end }}
      {{- $_ := set $.barred . $full }}
    {{- end }}
  {{- end }}
{{- end }}
