# A Helm chart, tested without a pod

## The problem

A model trying the product as a new operator found no way onto Kubernetes, and inferred that the usual one would deadlock: a storage node is unready until its own name resolves,
and a headless Service publishes only ready pods. We had no container runtime, so the second question was how much of a chart can be checked without one.

## One StatefulSet a host

Only the last of these was built. The others were ruled out on paper.

| Option | For | Against |
|---|---|---|
| A StatefulSet a role, with settings written by the chart | What people expect, and `replicas` | A second copy of what `layerfold certs` does. Raising `replicas` would not add a node, since the ledger holds the list. |
| A StatefulSet a role, with one Secret of all its hosts | Few objects | Each pod gets its siblings' keys. A `subPathExpr` hides them, but such mounts never see a renewed certificate. No node from the middle can be retired. |
| **A StatefulSet, Service and Secret a host** | A host's folder is its Secret, and `hosts.toml` is the chart's input. Replacing a node follows the manual. | Kubernetes cannot roll across sets, so they are `OnDelete`, and the operator deletes pods in turn. |

`secrets.sh` sends the folders through `kubectl`, because Helm keeps its values in every revision. It skips forgotten hosts, whose folders stay, and the authority and the holders.
The backup job mounts four of the operator's files, and neither the operator's key nor the seal key. Its cluster certificate still opens the ledger.

A key holder is a release of its own, and the chart refuses one beside the cluster: whoever runs both the aggregators and five holders reads every update.
It has no disruption budget, since a budget for one pod either does nothing or blocks every drain.

An aggregator needs its name, so it is a StatefulSet too. On a dead machine it is not replaced until that Node is deleted. The others carry on meanwhile.

## Upgrades

Servers of two releases must not meet. `OnDelete` alone is a trap: after a change of image, the first eviction would mix them. A hook could stop everything, but needs an image with `kubectl`
and rights over the namespace. The chart instead looks up pods and StatefulSets, and refuses a new image while any has another, even one that is draining.
A reused tag and tools that only run `helm template` pass that guard unseen, so [each pod checks too](bugs/a-reused-tag-could-mix-two-releases.md). A rollback has [its own](bugs/helm-rollback-could-mix-two-releases.md).

## What is checked

The API server, scheduler and controller manager run without a kubelet. The tests make Nodes as plain objects, and write the pods' status themselves.

| Check | Result |
|---|---|
| Pod Security `restricted`, enforced | Every pod is admitted, and the job draws no warning. |
| 9 storage and 5 ledger nodes, on zones of 14, 5 and 5 machines | 3-3-3 and 2-2-1, on 14 machines. With two zones only two storage nodes are placed. |
| Unready pods | Each is in its own Service, and none is ready in the phones'. |
| Evictions | One of each role passes, and the second is refused. A budget adds up over several StatefulSets, but [only those that have a pod](bugs/a-drain-took-a-second-storage-node.md). |
| The commands and Secrets, read back from the API server | 3 storage nodes, 3 ledger nodes, 2 aggregators and 3 holders play a masked round, each in its own network and mount namespace. |

In the middle of that round three servers move to new addresses, and then all eight do. The step was 0.00038 from the true mean, where one phone's part is 0.002. The job's backup verifies.
Names there change at once, and a cluster's DNS caches them, so real moves will be slower. The processes do not run as user 10001, so `fsGroup` is untried.

Each of four planted faults failed its test: no `publishNotReadyAddresses`, a guard blind to draining pods, the operator's key in the backup job, and keys mounted in the wrong place.

## Wrong guesses

- We waited for every pod to be ready before `init`. No aggregator is ready without a model, so a first `helm install --wait` would time out.
- We piped the root key to `keys endorse /dev/stdin`, to keep it off the pod. It worked once, and failed on the next cluster: `endorse` notes its clusters and keyring number
  beside the key, and had written `/dev/stdin.clusters`. Those notes must travel with the key, so the manual says to copy `root.key*`.
- The operator's pod first started in its data folder, which can be the backups' disk. A root key copied in would have stayed there. It starts in `/tmp`.
- `helm lint` passes a chart whose template calls `fail`. With no values it checks little, so the test also lints with hosts.

## A first cluster in 15 commands

Not met on plain hosts. For three storage nodes and two aggregators the manual has 2 commands for certificates, 7 on each storage host, 6 on each aggregator, and 7 for the model and a maker:
42, or 52 with a clone and a copy for each host. One script run over `ssh` for each host would make it 14. We did not write it, since it could not be run under systemd here.
On Kubernetes it is 2 for the image, 4 up to the operator's shell, 2 copies, the same 7, and 1 to turn that pod off: 16.

[`layerfold install`](first-cluster.md) later met it.
