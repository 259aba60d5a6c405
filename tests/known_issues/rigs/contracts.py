"""What the scripts share: the verdict, a Kubernetes control plane on loopback, and the chart's commands."""

import asyncio
import contextlib
import json
import os
import re
import socket
import sys
import tempfile
import time
import traceback
import urllib.request
from pathlib import Path
from subprocess import Popen
from subprocess import run as call

os.environ.setdefault("OMP_NUM_THREADS", "1")
sys.dont_write_bytecode = True
ROOT, BIN = Path.cwd(), Path(sys.executable).parent
sys.path.insert(0, str(ROOT))
os.environ["PATH"] = f"{BIN}:{ROOT}/.tools/kubernetes/bin:{os.environ['PATH']}:/usr/sbin:/sbin"
CONTROL = "--control" in sys.argv
CHART = ROOT / "deploy/helm/layerfold"
ZONE = "topology.kubernetes.io/zone"
BEGAN = time.monotonic()


class Bug(Exception):
    """A promise was broken."""


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def run(case):
    """Run `await case(folder)`. Exit 1 on `Bug`, 2 on any other failure, or else 0."""
    with tempfile.TemporaryDirectory() as folder:
        try:
            code, words = 0, f"AS PROMISED: {asyncio.run(case(Path(folder)))}"
        except Bug as bug:
            code, words = 1, f"BUG: {bug}"
        except Exception as error:
            traceback.print_exc()
            code, words = 2, f"NO SETUP: {error!r}"[:300]
    print(words, flush=True)
    sys.exit(code)


def until(probe, seconds):
    """The first true result of `probe()`, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if result := probe():
            return result
        time.sleep(0.2)
    return None


def certs(folder, *words):
    call([BIN / "layerfold", "certs", folder, *words], check=True, capture_output=True)
    return folder


def tutorial_certs(folder, domain="", storage=3, ledger=0):
    counts = {"storage": storage, "ledger": ledger, "aggregator": 2}
    hosts = [
        f"--{role}=" + ",".join(f"{role}-{n + 1}{domain}" for n in range(c))
        for role, c in counts.items()
        if c
    ]
    return certs(folder, *hosts, "--public-name", "fold.example")


@contextlib.asynccontextmanager
async def kubernetes_in(folder, zones="abc", machines=3, cpus={}):
    """The real API server, scheduler and controllers, with machines and disks. No kubelet, so no pod runs."""
    from tests.kit import kubernetes as kit

    kit.CONTROLLERS += ",garbagecollector"  # It ends the pods of a StatefulSet that was deleted.
    (place := folder / "kubernetes").mkdir()
    async with kit.control_plane(place) as kubernetes:
        for zone in zones:
            cpu = cpus.get(zone, 16)
            room = {"cpu": str(cpu), "memory": f"{4 * cpu}Gi", "ephemeral-storage": "1Ti", "pods": "99"}
            names = [f"{zone}{n}" for n in range(machines)]
            heads = [{"name": name, "labels": {ZONE: zone, "kubernetes.io/hostname": name}} for name in names]
            kubernetes.create(
                *({"kind": "Node", "metadata": one, "status": {"capacity": room}} for one in heads)
            )
        kubernetes.run("kubectl", "taint", "nodes", "--all", "node.kubernetes.io/not-ready-")
        usual = {"name": "usual", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
        mode = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        kubernetes.create(
            {"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": usual} | mode
        )
        disk = {
            "capacity": {"storage": "1Ti"},
            "accessModes": ["ReadWriteOnce"],
            "hostPath": {"path": "/unused"},
        }
        disk["storageClassName"] = "usual"
        kubernetes.create(
            *({"kind": "PersistentVolume", "metadata": {"name": f"d{n}"}, "spec": disk} for n in range(50))
        )
        yield kubernetes


class Release:
    """One cluster in a namespace of its own, by the commands of docs/operations.md."""

    def __init__(self, kubernetes, namespace, folder):
        self.kubernetes, self.namespace, self.folder = kubernetes, namespace, folder
        kubernetes.create({"kind": "Namespace", "metadata": {"name": namespace}})

    def attempt(self, *words, text=None):
        return self.kubernetes.attempt(*words, "-n", self.namespace, text=text)

    def must(self, *words):
        done = self.attempt(*words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def secrets(self):
        self.must(CHART.parent / "secrets.sh", self.folder)

    def install(self, values=""):
        self.secrets()
        hosts = f"--set-file=hosts={self.folder}/hosts.toml"
        self.must("helm", "install", "layerfold", CHART, hosts, "--set", f"image=layerfold:1,{values}")

    def upgrade(self, *words):
        return self.attempt("helm", "upgrade", "layerfold", CHART, "--reset-then-reuse-values", *words)

    def new_hosts(self, *words):
        certs(self.folder, *words)
        self.secrets()
        return self.upgrade(f"--set-file=hosts={self.folder}/hosts.toml")

    def get(self, kinds):
        return self.kubernetes.get(self.namespace, kinds)

    def zones(self, role):
        """Of the role's pods that are placed and not ending."""
        pods = {
            name: pod for name, pod in self.get("pods").items() if "deletionTimestamp" not in pod["metadata"]
        }
        placed = {
            name[:-2]: pod["spec"].get("nodeName") for name, pod in pods.items() if name.startswith(role)
        }
        return {name: machine[0] for name, machine in placed.items() if machine}

    def report_ready(self, count):
        """As a kubelet would."""
        assert until(lambda: len(self.zones("")) == count, 60), "the pods were not placed"
        for number, pod in enumerate(self.get("pods"), 1):
            self.kubernetes.report(self.namespace, pod, f"198.51.100.{number}", True)

    def report_ended(self, pod):
        """As a kubelet would, once the pod's process has exited."""
        self.attempt("kubectl", "delete", "pod", pod, "--force", "--wait=false")

    def evict(self, pod):
        """The call that `kubectl drain` makes."""
        eviction = json.dumps({"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod}})
        path = f"/api/v1/namespaces/{self.namespace}/pods/{pod}/eviction"
        return self.kubernetes.attempt("kubectl", "create", "--raw", path, "-f", "-", text=eviction)

    def budgets(self):
        keys = "expectedPods", "currentHealthy", "disruptionsAllowed"
        return {name: [one["status"][key] for key in keys] for name, one in self.get("pdb").items()}


def rendered(certs_folder, namespace, values=""):
    """The chart's objects, by `helm template`."""
    import yaml

    words = [
        "helm",
        "template",
        "layerfold",
        CHART,
        "-n",
        namespace,
        f"--set-file=hosts={certs_folder}/hosts.toml",
    ]
    env = {"PATH": os.environ["PATH"], "HOME": str(certs_folder.parent)}
    text = call(
        [*words, "--set", f"image=layerfold:1,{values}"], check=True, capture_output=True, env=env
    ).stdout
    return list(filter(None, yaml.safe_load_all(text)))


@contextlib.asynccontextmanager
async def cluster_in(folder, checkpoint=None, settings={}, **options):
    """Real servers on loopback, with a small model."""
    import numpy as np

    from layerfold.local import LocalCluster
    from layerfold.models import Checkpoint
    from layerfold.protocol.layout import Layer, Layout, TensorSpec
    from layerfold.protocol.settings import RoundSettings

    layout = Layout(tuple(Layer(f"b.{i}", (TensorSpec(f"b.{i}.w", (8, 8)),)) for i in range(4)), ())
    small = Checkpoint(layout, {f"b.{i}.w": np.ones((8, 8), "f4") for i in range(4)})
    usual = dict(goal=1, quorum=1, quorum_wait_s=0, invite_s=0, return_rate=0.1, max_maker_share=1)
    async with LocalCluster(
        folder, **dict(storage_nodes=1, ledger="sqlite", aggregators=1) | options
    ) as cluster:
        try:
            await cluster.init(checkpoint or small, RoundSettings(**usual | settings))
            yield cluster
        finally:
            for node in cluster.nodes:
                await node.kill()


def command(cluster, *words):
    env = os.environ | {"LAYERFOLD_CONFIG": str(cluster.config_path)}
    return call([BIN / "layerfold", *words], env=env, capture_output=True, text=True, timeout=200)


def scrape_job(objects, namespace, ca, token, address=None):
    """What the Prometheus Operator makes of the chart's PodMonitor, for the pod aggregator-1-0."""
    (monitor,) = (one for one in objects if one["kind"] == "PodMonitor")
    (end,) = monitor["spec"]["podMetricsEndpoints"]
    sets = (
        one for one in objects if one["kind"] == "StatefulSet" and one["metadata"]["name"] == "aggregator-1"
    )
    head, meta = next(sets)["spec"]["template"]["metadata"], "__meta_kubernetes_"
    labels = {"namespace": namespace, "pod": "aggregator-1-0", "container": "aggregator", "endpoint": "main"}
    labels |= {
        "job": f"{namespace}/layerfold",
        f"{meta}namespace": namespace,
        f"{meta}pod_name": "aggregator-1-0",
    }
    for kind in "label", "annotation":
        for name, value in head.get(f"{kind}s", {}).items():
            labels[f"{meta}pod_{kind}_{re.sub(r'[^A-Za-z0-9]', '_', name)}"] = value

    def snake(rule):
        return {re.sub("[A-Z]", lambda m: "_" + m[0].lower(), key): value for key, value in rule.items()}

    tls, moves = {"ca_file": str(ca)}, list(map(snake, end.get("relabelings", [])))
    if address:
        moves.append({"target_label": "__address__", "replacement": address})
    elif name := end["tlsConfig"].get("serverName"):
        tls["server_name"] = name
    return {
        "job_name": f"podMonitor/{namespace}/layerfold/0",
        "scheme": end["scheme"],
        "tls_config": tls,
        "authorization": {"credentials": token},
        "static_configs": [{"targets": ["127.0.0.1:8443"], "labels": labels}],
        "relabel_configs": moves,
        "metric_relabel_configs": list(map(snake, end.get("metricRelabelings", []))),
    }


@contextlib.contextmanager
def prometheus_in(folder, jobs, rule_sets):
    """The real Prometheus. Gives a function that asks its API."""
    import yaml

    folder.mkdir()
    for number, rules in enumerate(rule_sets):
        (folder / f"rules-{number}.yml").write_text(yaml.safe_dump(rules))
    pace = {"scrape_interval": "15s", "evaluation_interval": "5s"}
    config = {"global": pace, "rule_files": ["rules-*.yml"], "scrape_configs": jobs}
    (folder / "prometheus.yml").write_text(yaml.safe_dump(config))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"

    def ask(path):
        with contextlib.suppress(OSError):
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return json.load(direct.open(f"http://{address}/api/v1/{path}", timeout=5))["data"]
        return {}

    words = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address={address}",
    ]
    with Popen(
        words, cwd=folder, env={"PATH": os.environ["PATH"]}, stderr=(folder / "log").open("w")
    ) as process:
        try:
            assert until(lambda: ask("rules"), 30), (folder / "log").read_text()
            yield ask
        finally:
            process.kill()


def firing(ask):
    return {
        one["labels"]["alertname"]: one["labels"]
        for one in ask("alerts").get("alerts", [])
        if one["state"] == "firing"
    }


def targets(ask):
    return [one for one in ask("targets").get("activeTargets", []) if one["health"] != "unknown"]


@contextlib.asynccontextmanager
async def java_app_in(folder, **options):
    """A cluster with a kit, and tests/kit/App.java on the shipped binding and the system's OkHttp."""
    from tests.kit import apps

    async with cluster_in(
        folder / "cluster", apps.model().checkpoint, {"recipe": apps.EXACT}, **options
    ) as cluster:
        await apps.endorse(cluster)
        await apps.publish_kit(cluster, apps.model().kit)
        yield cluster, await apps.App.of(cluster, folder, apps.java_classes(folder))


def onnx_runtime(folder, version):
    """The library in that release's own wheel, which is unpacked into `folder`. None gives the installed one."""
    if version is None:
        return next(BIN.parent.glob("lib/*/site-packages/onnxruntime/capi/libonnxruntime.so*"))
    pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--only-binary=:all:"]
    call([*pip, "--target", folder / version, f"onnxruntime=={version}"], check=True, capture_output=True)
    return next((folder / version).glob("onnxruntime/capi/libonnxruntime.so*"))


def oldest_runtime():
    """The minor release that the library's header promises."""
    return int(
        re.search(r"1\.(\d+)\S* or later", (ROOT / "phone/include/layerfold/trainer.h").read_text())[1]
    )


async def turns_by_runtime(folder, module, versions):
    """The steps of docs/phone.md on that model, with one new phone for each release of ONNX Runtime."""
    from layerfold.local import LocalCluster

    runtimes, results = {version: onnx_runtime(folder, version) for version in versions}, {}
    module.save_pretrained(folder / "model")
    async with LocalCluster(folder / "cluster", storage_nodes=1, ledger="sqlite", aggregators=1) as cluster:

        def must(*words):
            done = command(cluster, *words)
            assert done.returncode == 0, done.stderr
            return done.stdout

        settings = "goal=20 quorum=1 invite_s=0 max_maker_share=1 recipe.window=16".split()
        must("init", folder / "model", "--yes", *(f"--set={one}" for one in settings))
        must("keys", "generate", folder / "root.key")
        must("keys", "endorse", folder / "root.key")
        say(" ".join(must("kit").split()))
        info = json.load(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(cluster.urls[0] + "/v1/info")
        )
        for number, (version, runtime) in enumerate(runtimes.items()):
            app = {"urls": cluster.urls, "root_key": info["keyring"]["root_key"], "cluster": info["cluster"]}
            app["token"] = must("token", "phone", "--maker", "maker-0", "--phone", f"p-{number}").strip()
            app |= {"runtime": str(runtime), "folder": str(folder / f"p-{number}"), "budget": 2}
            app["texts"] = [{"name": str(n), "tokens": list(range(n, n + 100))} for n in range(20)]
            (folder / "app.json").write_text(json.dumps(app))
            for _ in range(10):
                turn = [ROOT / "build/phone/layerfold-phone", "turn", folder / "app.json"]
                done = results[version] = json.loads(call(turn, capture_output=True, timeout=90).stdout)
                if done["status"] != "not_now":
                    break
                time.sleep(min(done["next_turn_s"], 5))
            say(f"ONNX Runtime {version or 'as installed'}: {done['status']} {done['message']}")
    return results


def manual_tells_how_to_replace():
    """On Kubernetes. Today it says nothing, so the steps are those of docs/storage.md."""
    part = re.search(r"## On Kubernetes(.*?)\n## ", (ROOT / "docs/operations.md").read_text(), re.S)[1]
    return bool(
        re.search(r"(?i)replac.*(zone|site)|(zone|site).*replac", part + (CHART / "values.yaml").read_text())
    )
