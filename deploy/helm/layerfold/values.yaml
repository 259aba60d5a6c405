# Built from deploy/Dockerfile, of this chart's release. Give each build a tag of its own: the chart knows an upgrade by this text.
image: ""
imagePullSecrets: []

# The servers: --set-file hosts=certs/hosts.toml. Each host is NAME or NAME.NAMESPACE.svc, and gets a Service NAME.
# Its folder is the Secret layerfold-NAME, which ../secrets.sh makes. A namespace takes one cluster.
hosts: ""

# none, aggregators or all. An upgrade from release 0.6.0 needs all to have stopped.
# A tool that applies `helm template` must delete the ConfigMap that `all` leaves out, and wait until the pods are gone.
stop: none

# The jobs of `helm upgrade` and `helm rollback`. They replace the servers' outdated pods one at a time, so give Helm
# a --timeout for all of them. With --no-hooks a pod changes only when you delete it.
upgrade:
  waitSeconds: 900  # For each pod to be ready again. After that the job fails, and leaves the other pods alone.
  resources: {requests: {cpu: 100m, memory: 256Mi}}
  nodeSelector: {}
  tolerations: []

sites:
  label: topology.kubernetes.io/zone
  # Without any one site, the rest of the storage nodes must be a majority, and so must the rest of the ledger nodes.
  # So a site may hold 1 of 3 or 4 nodes, and 2 of 5 or 6. The chart refuses whatever could give a site more.
  # The ledger should have 3 or 6 nodes: only then can the other sites restart while one is lost, with no operator.
  # With fewer sites than `least`, nodes stay Pending. Four nodes need 4. Below 3, nothing is checked, and the loss of
  # a site can stop the rounds.
  least: 3
  # A server's site, such as {storage-4: zone-c}. The rest are spread. To check an upgrade that removes a node, or adds
  # one that is listed here, Helm must be allowed to read Nodes, unless every node's site is here.
  of: {}

# A disk's class should have volumeBindingMode: WaitForFirstConsumer, or the disk chooses the site.
# Kubernetes refuses a later change of `disk`. To grow a server's, edit its claim.
storage:
  disk: {size: 500Gi, class: ""}
  resources: {requests: {cpu: 2, memory: 4Gi}}
  nodeSelector: {}
  tolerations: []

ledger:
  disk: {size: 50Gi, class: ""}
  resources: {requests: {cpu: 1, memory: 4Gi}}
  nodeSelector: {}
  tolerations: []

aggregator:
  # `memory_gb` follows the limit. The ephemeral storage is for `spool_mb`.
  resources: {requests: {cpu: 4, ephemeral-storage: 34Gi}, limits: {memory: 8Gi}}
  nodeSelector: {}
  tolerations: []

# The size of each pool that `layerfold certs --pool` made. Its pods take the values of `aggregator`.
# The autoscaler reads their metric layerfold_load, so it needs prometheus.enabled and an adapter for custom metrics,
# such as prometheus-adapter with its default rules. Without those, a pool stays at `least`.
pool:
  least: 1
  most: 9
  # The mean to keep. An aggregator can fall behind from 0.6, so this leaves room for the loss of one site in three.
  load: 0.4
  # Longer than a round, so that the lull between two rounds stops no pod.
  shrinkAfterSeconds: 900

# In a maker's own Kubernetes, in place of `hosts`. Its folder is the Secret layerfold-holder.
holder:
  enabled: false
  port: 7500
  # Keep this disk out of snapshots and backups.
  disk: {size: 1Gi, class: ""}
  # A pod whose request for memory equals its limit is never swapped.
  resources: {requests: {cpu: 1}, limits: {memory: 3Gi}}
  nodeSelector: {}
  tolerations: []

# The Service `layerfold`: the way in for phones, or to a holder for aggregators. It passes TCP.
service:
  type: LoadBalancer
  port: 443  # A holder's is holder.port.
  annotations: {}
  # ClientIP or None. The default is ClientIP, but None on EKS, since AWS's controller gives such a Service no balancer.
  # With None, a cut upload may start again.
  sessionAffinity: ""

backup:
  enabled: true
  schedule: "17 */6 * * *"
  # These three are options of `layerfold backup`, and 0 leaves one out. Eight backups cover two days.
  keep: 8
  keepDays: 0
  versions: 0
  # Also keep an encrypted copy in an object store: s3://BUCKET/PREFIX. `encryptTo` is a public key in hex, as
  # `layerfold keys generate` prints it. Keep its private key off this cluster. `storeSecret` names a Secret with
  # AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and, for any store but Amazon's, AWS_ENDPOINT_URL.
  # Off, since it needs your bucket. Turn it on to outlast this site. See journal/backups-in-an-object-store.md.
  to: ""
  encryptTo: ""
  storeSecret: ""
  # It holds the cluster's secret keys, and outlives `helm uninstall`. Without `to`, copy it to another site.
  # To grow it, raise `size` here: this claim is Helm's own.
  disk: {size: 500Gi, class: ""}
  resources: {requests: {cpu: 500m, memory: 1Gi}}
  nodeSelector: {}
  tolerations: []

# A pod for the operator's commands, some of which must reach the storage nodes by name.
# Off, since whoever can exec into it has the operator's key. Turn it on while you need it. See journal/helm-chart.md.
operator:
  enabled: false
  withBackups: false  # Gives it /var/lib/layerfold/backups, to restore or copy. The job may wait for its disk meanwhile.
  resources: {}
  nodeSelector: {}
  tolerations: []

# A PodMonitor and the alert rules. Off, since they need the Prometheus Operator, and but for a holder this Secret:
#   kubectl create secret generic layerfold-viewer --from-file viewer.token --from-file certs/operator/ca.crt
prometheus:
  enabled: false
  labels: {}
  # Every certificate from `layerfold certs` has this name. For a public one, give its own, and its authority as ca.crt.
  serverName: localhost
