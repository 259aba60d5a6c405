"""A Kubernetes control plane on loopback. It has no kubelet, so its pods are placed and never run."""

import contextlib
import json
import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

from layerfold.local.ports import Ports
from layerfold.local.process import ProcessGroup
from layerfold.trust.authority import Authority

ROOT = Path(__file__).parents[2]
TOOLS = ROOT / ".tools/kubernetes/bin"
PATH = os.pathsep.join(map(str, [Path(sys.executable).parent, TOOLS, os.environ["PATH"]]))
CONTROLLERS = "statefulset,serviceaccount,persistentvolume-binder,endpointslice,disruption"


def eventually(probe, patience_s=180):
    deadline = time.monotonic() + patience_s
    while not (result := probe()):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return result


class Kubernetes:
    def __init__(self, folder):
        self.kubeconfig = folder / "kubeconfig"
        # Nothing is inherited, so no tool can find another cluster.
        self.env = {"PATH": PATH, "HOME": str(folder), "KUBECONFIG": str(self.kubeconfig)}

    def attempt(self, *command, text=None):
        command = [*map(str, command), f"--kubeconfig={self.kubeconfig}"]
        return subprocess.run(command, input=text, env=self.env, capture_output=True, text=True, timeout=180)

    def run(self, *command, text=None):
        done = self.attempt(*command, text=text)
        assert done.returncode == 0 and "Warning" not in done.stderr, done.stdout + done.stderr
        return done.stdout

    def get(self, namespace, kinds):
        items = json.loads(self.run("kubectl", "get", kinds, "-n", namespace, "-o", "json"))["items"]
        return {item["metadata"]["name"]: item for item in items}

    def create(self, *items):
        listed = {"apiVersion": "v1", "kind": "List", "items": [{"apiVersion": "v1"} | one for one in items]}
        self.run("kubectl", "create", "-f", "-", text=json.dumps(listed))

    def report(self, namespace, pod, address, is_ready):
        """What a kubelet would say of it."""
        ready = {"type": "Ready", "status": str(is_ready)}
        status = {"status": {"phase": "Running", "podIP": address, "conditions": [ready]}}
        self.run(
            "kubectl", "patch", "pod", pod, "-n", namespace, "--subresource=status", "-p", json.dumps(status)
        )


@contextlib.asynccontextmanager
async def control_plane(folder, controllers=CONTROLLERS):
    kubernetes, ports, token = Kubernetes(folder), Ports(), secrets.token_hex()
    port, tls = ports.reserve(), Authority.open_or_create(folder / "authority").issue("api", [])
    etcd, peer = (f"http://127.0.0.1:{port + offset}" for offset in (1, 2))
    (folder / "tokens").write_text(f"{token},test,test,system:masters\n")
    server = {"server": f"https://127.0.0.1:{port}", "certificate-authority": tls.ca}
    entries = {"cluster": server, "user": {"token": token}, "context": {"cluster": "test", "user": "test"}}
    config = {f"{kind}s": [{"name": "test", kind: entry}] for kind, entry in entries.items()}
    kubernetes.kubeconfig.touch(0o600)
    kubernetes.kubeconfig.write_text(json.dumps(config | {"current-context": "test"}))

    async with contextlib.AsyncExitStack() as stack:
        stack.callback(ports.release)

        def start(program, **flags):
            command = [program, *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items())]
            stack.push_async_callback(ProcessGroup(command, kubernetes.env, folder / f"{program}.log").kill)

        start(
            "etcd",
            data_dir=folder / "etcd",
            listen_client_urls=etcd,
            advertise_client_urls=etcd,
            listen_peer_urls=peer,
            initial_advertise_peer_urls=peer,
            initial_cluster=f"default={peer}",
        )
        start(
            "kube-apiserver",
            etcd_servers=etcd,
            bind_address="127.0.0.1",
            advertise_address="127.0.0.1",
            endpoint_reconciler_type="none",
            secure_port=port,
            tls_cert_file=tls.cert,
            tls_private_key_file=tls.key,
            token_auth_file=folder / "tokens",
            authorization_mode="RBAC",
            service_account_issuer="test",
            service_account_key_file=tls.cert,
            service_account_signing_key_file=tls.key,
            service_cluster_ip_range="192.0.2.0/24",
        )
        eventually(lambda: kubernetes.attempt("kubectl", "get", "--raw=/readyz").returncode == 0)
        client = {"kubeconfig": kubernetes.kubeconfig, "secure_port": 0, "leader_elect": "false"}
        quick = {"kube_api_qps": 500, "horizontal_pod_autoscaler_sync_period": "1s"}
        start("kube-controller-manager", controllers=controllers, **quick, **client)
        start("kube-scheduler", pod_max_in_unschedulable_pods_duration="5s", **client)
        yield kubernetes
