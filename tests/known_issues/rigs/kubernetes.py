"""A real Kubernetes API server, scheduler and controllers on loopback. The rig plays the kubelets."""

import asyncio
import contextlib
import itertools
import json
import os
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import NamedTuple

os.environ["PATH"] = (
    f"{Path(sys.executable).parent}:{Path.cwd()}/.tools/kubernetes/bin:{os.environ['PATH']}:/usr/sbin:/sbin"
)


from layerfold.local.ports import Ports
from layerfold.local.process import ProcessGroup
from layerfold.operator import deployment
from layerfold.trust.authority import Authority

CONTROL = "--control" in sys.argv
now = time.monotonic
_BEGAN = now()


class Bug(Exception):
    """A promise is broken."""


class Done(NamedTuple):
    status: int
    out: str
    err: str

    @property
    def why(self):
        return " ".join(self.err.split())[-400:]


def say(*words):
    print(f"[{now() - _BEGAN:5.1f}]", *words, flush=True)


def run(case):
    """Runs `await case(folder)`, which raises `Bug` or returns what held."""
    try:
        with tempfile.TemporaryDirectory(prefix="layerfold-", ignore_cleanup_errors=True) as folder:
            code, words = 0, f"AS PROMISED: {asyncio.run(asyncio.wait_for(case(Path(folder)), 225))}"
    except Bug as bug:
        code, words = 1, f"BUG: {bug}"
    except Exception as error:
        traceback.print_exc()
        code, words = 2, f"COULD NOT SET UP: {error!r:.300}"
    print(words, flush=True)
    sys.exit(code)


async def program(*words, env=None, timeout_s=240):
    process = await asyncio.create_subprocess_exec(
        *map(str, words), stdin=-3, stdout=-1, stderr=-1, env=os.environ | (env or {})
    )
    try:
        out, err = await asyncio.wait_for(process.communicate(), timeout_s)
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()
    return Done(process.returncode, out.decode().strip(), err.decode().strip())


def needed(path, how):
    if not (path and Path(path).exists()):
        raise RuntimeError(f"this needs {how}")
    return str(Path(path).resolve())


async def until(probe, patience_s=90):
    deadline_s = now() + patience_s
    while not (found := await asyncio.to_thread(probe)):
        if now() > deadline_s:
            raise TimeoutError(f"waited {patience_s} s at line {probe.__code__.co_firstlineno}")
        await asyncio.sleep(0.3)
    return found


@contextlib.asynccontextmanager
async def running(command, log, env=None):
    process = ProcessGroup(
        list(map(str, command)), {"PATH": os.environ["PATH"], "HOME": str(log.parent)} | (env or {}), log
    )
    try:
        yield process
    finally:
        await process.kill()


CHART = Path.cwd() / "deploy/helm/layerfold"


class Kubernetes:
    def __init__(self, folder, url, ca):
        self.folder, self.url, self.ca = folder, url, ca
        self.env = {"PATH": os.environ["PATH"], "HOME": str(folder), "KUBECONFIG": str(folder / "kubeconfig")}
        self.works = lambda pod: True

    def run(self, *words, text=None, check=True):
        done = subprocess.run(
            list(map(str, words)), input=text, env=self.env, capture_output=True, text=True, timeout=90
        )
        if check and done.returncode:
            raise RuntimeError(f"{words[:3]}: {done.stderr}")
        return done.stdout

    def get(self, kinds):
        items = json.loads(self.run("kubectl", "get", kinds, "-n=fl", "-o=json"))["items"]
        return {item["metadata"]["name"]: item for item in items}

    def create(self, *items):
        listed = {"apiVersion": "v1", "kind": "List", "items": [{"apiVersion": "v1"} | one for one in items]}
        self.run("kubectl", "create", "-f-", text=json.dumps(listed))

    def furnish(self, machines_a_site, pools=()):
        """Three sites, and the secrets for three storage nodes and two aggregators."""
        room = {"cpu": "64", "memory": "256Gi", "ephemeral-storage": "1Ti", "pods": "99"}
        disk = {
            "capacity": {"storage": "1Ti"},
            "accessModes": ["ReadWriteOnce"],
            "hostPath": {"path": "/unused"},
        }
        items = [{"kind": "PersistentVolume", "metadata": {"name": f"d{n}"}, "spec": disk} for n in range(4)]
        for site, n in itertools.product("abc", range(machines_a_site)):
            labels = {"topology.kubernetes.io/zone": site, "kubernetes.io/hostname": f"{site}{n}"}
            items.append(
                {
                    "kind": "Node",
                    "metadata": {"name": f"{site}{n}", "labels": labels},
                    "status": {"capacity": room},
                }
            )
        self.create({"kind": "Namespace", "metadata": {"name": "fl"}}, *items)
        self.run("kubectl", "taint", "nodes", "--all", "node.kubernetes.io/not-ready-")
        hosts = {"storage": ["s1,s2,s3"], "aggregators": ["a1,a2"], "pools": list(pools)}
        deployment.write(certs := self.folder / "certs", deployment.read_hosts(certs).changed(**hosts))
        self.run(CHART.parent / "secrets.sh", certs, "-n", "fl")

    def helm(self, values):
        """No Job runs here, so `hook` runs the job's command in its place."""
        hosts = f"--set-file=hosts={self.folder}/certs/hosts.toml"
        self.run(
            "helm", "upgrade", "--install", "layerfold", CHART, "-n=fl", "--no-hooks", "--set", values, hosts
        )

    def pods(self):
        """By name: the image, and `ready`, `unready`, `unplaced` or `ending`. It also does a kubelet's work."""
        found = {}
        for name, pod in self.get("pods").items():
            is_ready = any(
                (one["type"], one["status"]) == ("Ready", "True")
                for one in pod["status"].get("conditions", ())
            )
            state = "ready" if is_ready else "unready" if "nodeName" in pod["spec"] else "unplaced"
            if "deletionTimestamp" in pod["metadata"]:
                state = "ending"
                self.run("kubectl", "delete", "pod", name, "--force", "-n=fl", check=False)
            elif state == "unready" and self.works(pod):
                ready = {
                    "type": "Ready",
                    "status": "True",
                    "lastTransitionTime": time.strftime("%FT%TZ", time.gmtime()),
                }
                patch = json.dumps({"status": {"phase": "Running", "conditions": [ready]}})
                self.run(
                    "kubectl", "patch", "pod", name, "-n=fl", "--subresource=status", "-p", patch, check=False
                )
            found[name] = pod["spec"]["containers"][0]["image"], state
        return found

    def count(self, state):
        return [one for _, one in self.pods().values()].count(state)

    async def hook(self, wait_s, python=sys.executable, env=None):
        """The chart's own job that replaces pods, with its own account."""
        import yaml

        (account := self.folder / "account").mkdir(exist_ok=True)
        shutil.copy(self.ca, account / "ca.crt")
        (account / "namespace").write_text("fl")
        (account / "token").write_text(self.run("kubectl", "create", "token", "layerfold-upgrade", "-n=fl"))
        hooks = yaml.safe_load_all(self.run("helm", "get", "hooks", "layerfold", "-n=fl"))
        (job,) = (
            one for one in hooks if one and "post-upgrade" in one["metadata"]["annotations"]["helm.sh/hook"]
        )
        words = (
            *job["spec"]["template"]["spec"]["containers"][0]["args"],
            f"--account={account}",
            f"--api={self.url}",
        )
        job = asyncio.create_task(program(python, "-m", *words, f"--wait={wait_s}", env=env, timeout_s=170))
        while not job.done():
            await asyncio.to_thread(self.pods)
            await asyncio.sleep(0.3)
        return job.result()


@contextlib.asynccontextmanager
async def control_plane(folder, tls=None):
    """`tls` is the API server's authority, certificate and key."""
    needed(".tools/kubernetes/bin/kube-apiserver", "scripts/install-kubernetes.sh")
    ports, token = Ports(), secrets.token_hex()
    port, own = ports.reserve(), Authority.open_or_create(folder / "authority").issue("api", [])
    ca, cert, key = map(str, tls or (own.ca, own.cert, own.key))
    etcd, peer = (f"http://127.0.0.1:{port + offset}" for offset in (1, 2))
    kubernetes = Kubernetes(folder, f"https://127.0.0.1:{port}", ca)
    (folder / "tokens").write_text(f"{token},test,test,system:masters\n")
    entries = {"cluster": {"server": kubernetes.url, "certificate-authority": ca}, "user": {"token": token}}
    entries["context"] = {"cluster": "test", "user": "test"}
    config = {f"{kind}s": [{"name": "test", kind: entry}] for kind, entry in entries.items()}
    (kubeconfig := folder / "kubeconfig").touch(0o600)
    kubeconfig.write_text(json.dumps(config | {"current-context": "test"}))
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(ports.release)

        async def start(name, **flags):
            command = [name, *(f"--{flag.replace('_', '-')}={value}" for flag, value in flags.items())]
            await stack.enter_async_context(running(command, folder / f"{name}.log"))

        await start(
            "etcd",
            data_dir=folder / "etcd",
            listen_client_urls=etcd,
            advertise_client_urls=etcd,
            listen_peer_urls=peer,
            initial_advertise_peer_urls=peer,
            initial_cluster=f"default={peer}",
        )
        await start(
            "kube-apiserver",
            etcd_servers=etcd,
            bind_address="127.0.0.1",
            advertise_address="127.0.0.1",
            endpoint_reconciler_type="none",
            secure_port=port,
            tls_cert_file=cert,
            tls_private_key_file=key,
            token_auth_file=folder / "tokens",
            authorization_mode="RBAC",
            service_account_issuer="test",
            service_account_key_file=own.cert,
            service_account_signing_key_file=own.key,
            service_cluster_ip_range="192.0.2.0/24",
        )
        await until(lambda: kubernetes.run("kubectl", "get", "--raw=/readyz", check=False) == "ok")
        client = {"kubeconfig": kubeconfig, "secure_port": 0, "leader_elect": "false"}
        controllers = "statefulset,serviceaccount,persistentvolume-binder,disruption,deployment,replicaset"
        controllers += ",horizontalpodautoscaling"
        await start("kube-controller-manager", controllers=controllers, kube_api_qps=500, **client)
        await start("kube-scheduler", **client)
        yield kubernetes
