{{- /* Before an upgrade or a rollback, one job asks whether its image may join. After it, another replaces the pods. */}}
{{- if and .Values.hosts (eq .Values.stop "none") }}
{{- $own := dict "top" $ "role" "upgrade" "data" "/var/run/layerfold" }}
{{- range $step, $when := dict "check" "pre" "pods" "post" }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: layerfold-upgrade-{{ $step }}
  annotations:
    helm.sh/hook: {{ $when }}-upgrade,{{ $when }}-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  {{- /* The drain of its own machine is no failure. */}}
  podFailurePolicy: {rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget, status: "True"}]}]}
  template:
    metadata:
      labels: {{- include "layerfold.labels" $own | nindent 8 }}
    spec:
      {{- include "layerfold.pod" $own | nindent 6 }}
      restartPolicy: Never
      {{- if eq $step "pods" }}
      serviceAccountName: layerfold-upgrade
      {{- end }}
      containers:
        - {{- include "layerfold.container" $own | nindent 10 }}
          args:
            - layerfold
            - upgrade
            - {{ $step }}
            {{- if eq $step "check" }}
            - --if-running
            {{- else }}
            - {{ quote $.Release.Name }}
            - --account={{ $own.data }}
            - --api=https://kubernetes.default.svc
            - --wait={{ int $.Values.upgrade.waitSeconds }}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        {{- if eq $step "check" }}
        - name: keys
          secret: {{- include "layerfold.storageKeys" . | nindent 12 }}
        - {name: data, emptyDir: {}}
        {{- else }}
        - {name: keys, emptyDir: {}}
        - name: data
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
              - downwardAPI: {items: [{path: namespace, fieldRef: {fieldPath: metadata.namespace}}]}
        {{- end }}
{{- end }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {name: layerfold-upgrade}
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: layerfold-upgrade}
rules:
  - {apiGroups: [apps], resources: [statefulsets, deployments], verbs: [list]}
  - {apiGroups: [""], resources: [pods], verbs: [list, delete]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: layerfold-upgrade}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: layerfold-upgrade}
subjects: [{kind: ServiceAccount, name: layerfold-upgrade, namespace: {{ quote .Release.Namespace }}}]
{{- end }}
