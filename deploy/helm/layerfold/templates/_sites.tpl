{{/*
The one rule of placement: without any one site, the REST of the nodes must be a majority.
This gives the most that a site may therefore hold of so many nodes: 1 of 3 or 4, and 2 of 5 or 6.
`layerfold certs` has the same rule in storage/sites.py, and a test holds the two together.
*/}}
{{- define "layerfold.mostInASite" }}{{ div (sub . 1) 2 }}{{ end }}

{{/* The most that the spread can put in one site, if it places `nodes` on `sites` sites or more. */}}
{{- define "layerfold.spreadShare" }}{{ div (add .nodes .sites -1) .sites }}{{ end }}

{{/*
Refuses any placement of one role's nodes that would not outlast the loss of a site.
Takes `top`, `role`, `names`, and `barred`, in which it notes the sites that a new node must avoid.
*/}}
{{- define "layerfold.sites" }}
  {{- $sites := .top.Values.sites }}
  {{- $least := int $sites.least }}
  {{- $total := len .names }}
  {{- $most := include "layerfold.mostInASite" $total | int }}
  {{- $rule := printf "The rest must be a majority without any one site, so a site may hold %d of %d." $most $total }}
  {{- if eq $most 0 }}
    {{- fail (printf "no placement of %d %s node(s) outlasts the loss of a site. List three or more, or do without with --set sites.least=1" $total .role) }}
  {{- end }}

  {{- $before := list }}
  {{- range (lookup "apps/v1" "StatefulSet" .top.Release.Namespace "").items }}
    {{- $labels := .metadata.labels | default dict }}
    {{- if and (get $labels "layerfold/server") (eq (get $labels "app.kubernetes.io/component") $.role) }}
      {{- $before = append $before .metadata.name }}
    {{- end }}
  {{- end }}
  {{- $staying := list }}
  {{- $newSites := list }}
  {{- $newSpread := list }}
  {{- $isAnySpread := false }}
  {{- range .names }}
    {{- $site := get $sites.of . }}
    {{- $isAnySpread = or $isAnySpread (empty $site) }}
    {{- if has . $before }}{{ $staying = append $staying . }}
    {{- else if $site }}{{ $newSites = append $newSites $site }}
    {{- else }}{{ $newSpread = append $newSpread . }}
    {{- end }}
  {{- end }}
  {{- $isRemoval := lt (len $staying) (len $before) }}
  {{- if and $isRemoval (gt (sub $total (len $staying)) 1) }}
    {{- fail (printf "replace one %s node at a time, or a site could get too many of them" .role) }}
  {{- end }}

  {{- /* The spread is judged only as a pod is placed. It undoes neither a removal nor a site that is given. */}}
  {{- $counts := dict }}
  {{- range $name := .names }}
    {{- $site := get $sites.of $name }}
    {{- if and (not $site) (has $name $staying) (or $isRemoval $newSites) }}
      {{- with dig "spec" "nodeName" "" (lookup "v1" "Pod" $.top.Release.Namespace (printf "%s-0" $name)) }}
        {{- $site = dig "metadata" "labels" $sites.label "" (lookup "v1" "Node" "" .) }}
      {{- end }}
      {{- $_ := required (printf "%s is on no machine, so its site is unknown: --set sites.of.%s=SITE" $name $name) $site }}
    {{- end }}
    {{- with $site }}{{ $_ := set $counts . (add1 (get $counts . | default 0)) }}{{ end }}
  {{- end }}
  {{- $full := list }}
  {{- range $site, $count := $counts }}
    {{- if gt $count $most }}
      {{- fail (printf "site %s would have %d of the %d %s nodes. %s Choose other sites with --set sites.of.NAME=SITE, or another number of nodes" $site $count $total $.role $rule) }}
    {{- else if eq $count $most }}
      {{- $full = append $full $site }}
    {{- end }}
  {{- end }}

  {{- $share := include "layerfold.spreadShare" (dict "nodes" $total "sites" $least) | int }}
  {{- if and $isAnySpread (gt $share $most) }}
    {{- $needed := include "layerfold.spreadShare" (dict "nodes" $total "sites" $most) }}
    {{- fail (printf "on %d sites, one site would have %d of the %d %s nodes. %s List one node more or one fewer, or if you have that many sites, --set sites.least=%s" $least $share $total .role $rule $needed) }}
  {{- end }}

  {{- /* The scheduler may place the spread nodes first, and knows nothing then of those whose site is given. */}}
  {{- range $site := uniq $newSites }}
    {{- $given := sub (len $newSites) (len (without $newSites $site)) }}
    {{- $first := include "layerfold.spreadShare" (dict "nodes" (sub $total $given) "sites" $least) | int }}
    {{- $worst := min (add $given $first) (add (get $counts $site) (len $newSpread)) }}
    {{- if gt $worst $most }}
      {{- fail (printf "site %s could get %d of the %d %s nodes, since sites.of leaves out %s. %s Give their sites too" $site $worst $total $.role (join ", " $newSpread) $rule) }}
    {{- end }}
  {{- end }}

  {{- /* The pod that this upgrade removes still counts in the spread, so that is not enough for its heir. */}}
  {{- if $isRemoval }}{{ range $newSpread }}{{ $_ := set $.barred . $full }}{{ end }}{{ end }}
{{- end }}
