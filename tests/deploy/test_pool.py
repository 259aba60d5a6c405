"""The chart's pool, sized by Kubernetes' real autoscaler. A stub stands in for Prometheus and its adapter."""

import asyncio
import ssl
import subprocess
from datetime import UTC, datetime

import pytest
from aiohttp import web

from layerfold.local.ports import Ports
from layerfold.operator import deployment
from layerfold.trust.authority import Authority
from tests.kit.kubernetes import CONTROLLERS, ROOT, TOOLS, control_plane, eventually
from tests.kit.pods import files_of

pytestmark = pytest.mark.skipif(not TOOLS.exists(), reason="run scripts/install-kubernetes.sh")
CHART = ROOT / "deploy/helm/layerfold"
METRICS = "custom.metrics.k8s.io"


def certs(folder, pool):
    hosts = {"storage": ["s1,s2,s3"], "aggregators": ["a1,a2"], "pools": [pool]}
    deployment.write(folder, deployment.read_hosts(folder).changed(**hosts))
    return folder


class Adapter:
    """Shares out `work`, in full aggregators, among the two fixed ones and the pool's pods."""

    def __init__(self):
        self.work, self.pods = 0.0, []

    async def answer(self, request):
        version = f"{METRICS}/v1beta2"
        if request.path == f"/apis/{version}":
            found = {"name": "pods/layerfold_load", "namespaced": True, "kind": "MetricValueList"}
            return web.json_response(
                {"kind": "APIResourceList", "groupVersion": version, "resources": [found]}
            )
        if not request.path.endswith("/namespaces/fl/pods/*/layerfold_load"):
            raise web.HTTPNotFound
        load = min(1.0, self.work / (2 + len(self.pods)))
        each = {"timestamp": f"{datetime.now(UTC):%FT%TZ}", "value": f"{1000 * load:.0f}m"}
        items = [{"describedObject": {"kind": "Pod", "name": name}} | each for name in self.pods]
        return web.json_response({"kind": "MetricValueList", "apiVersion": version, "items": items})


def offer_metrics(kubernetes, port):
    service = {"kind": "Service", "metadata": {"name": "adapter", "namespace": "default"}}
    spec = {"group": METRICS, "version": "v1beta2", "groupPriorityMinimum": 100, "versionPriority": 100}
    spec |= {"insecureSkipTLSVerify": True, "service": service["metadata"] | {"port": port}}
    api = {"apiVersion": "apiregistration.k8s.io/v1", "kind": "APIService"}
    kubernetes.create(
        service | {"spec": {"type": "ExternalName", "externalName": "localhost"}},
        api | {"metadata": {"name": f"v1beta2.{METRICS}"}, "spec": spec},
    )
    kubernetes.run("kubectl", "wait", "--for=condition=Available", "--timeout=150s", "apiservices", "--all")


def follow_the_day(kubernetes, adapter, port, folder):
    def install(values):
        options = "--set", f"image=layerfold:1,{values}", f"--set-file=hosts={folder}/hosts.toml"
        kubernetes.run("helm", "upgrade", "--install", "layerfold", CHART, "-n=fl", "--no-hooks", *options)

    def size():
        """As a kubelet would, it starts the new pods."""
        pods = {name: pod for name, pod in kubernetes.get("fl", "pods").items() if name.startswith("pool-")}
        for name in pods.keys() - set(adapter.pods):
            patch = '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'
            kubernetes.attempt("kubectl", "patch", "pod", name, "-n=fl", "--subresource=status", "-p", patch)
        adapter.pods = list(pods)
        return len(pods)

    labels = {"pod-security.kubernetes.io/enforce": "restricted"}
    kubernetes.create({"kind": "Namespace", "metadata": {"name": "fl", "labels": labels}})
    kubernetes.run(CHART.parent / "secrets.sh", folder, "-n", "fl")
    offer_metrics(kubernetes, port)
    install("pool.most=10,pool.shrinkAfterSeconds=0,pool.load=0.4")
    eventually(lambda: size() == 1)

    pod = kubernetes.get("fl", "pods")[adapter.pods[0]]
    (keys,) = (one for one in pod["spec"]["volumes"] if "secret" in one)
    own = {path.name: path.read_bytes() for path in (folder / "hosts/pool.fl.svc").iterdir()}
    assert files_of(keys, kubernetes.get("fl", "secrets")) == own
    assert kubernetes.get("fl", "services")["layerfold"]["spec"]["selector"].items() <= (
        pod["metadata"]["labels"].items()
    )

    def guarded():
        budgets = kubernetes.get("fl", "pdb")
        return [budgets[f"layerfold-{one}"]["status"]["expectedPods"] for one in ("aggregator", "pool-pool")]

    eventually(lambda: guarded() == [2, 1])

    periods = ("scaleUp/policies/0", "scaleUp/policies/1", "scaleDown/policies/0")
    for path in (f"/spec/behavior/{one}/periodSeconds" for one in periods):
        hasten = f'[{{"op": "replace", "path": "{path}", "value": 1}}]'
        kubernetes.run("kubectl", "patch", "hpa", "pool", "-n=fl", "--type=json", "-p", hasten)
    adapter.work = 5.5
    eventually(lambda: size() == 10)
    adapter.work = 0.3
    eventually(lambda: size() == 1)

    install("stop=aggregators")
    assert not kubernetes.get("fl", "deployments,hpa")


async def test_the_pool_follows_the_load_from_three_aggregators_to_twelve_and_back(tmp_path, request):
    request.addfinalizer((ports := Ports()).release)
    adapter, port = Adapter(), ports.reserve()
    own, context = (
        Authority.open_or_create(tmp_path / "tls").issue("adapter", []),
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER),
    )
    context.load_cert_chain(own.cert, own.key)
    await (runner := web.ServerRunner(web.Server(adapter.answer))).setup()
    await web.TCPSite(runner, "127.0.0.1", port, ssl_context=context).start()
    try:
        async with control_plane(
            tmp_path, f"{CONTROLLERS},deployment,replicaset,horizontalpodautoscaling"
        ) as k8s:
            await asyncio.to_thread(
                follow_the_day, k8s, adapter, port, certs(tmp_path / "certs", "pool.fl.svc")
            )
    finally:
        await runner.cleanup()


@pytest.mark.parametrize(
    ("pool", "values", "cause"),
    [
        ("s1.pool", "", "a name of its own"),
        ("operator", "", "a name of its own"),
        ("pool", "pool.least=10", "more than pool.most"),
        ("pool", "pool.load=40", "/pool/load"),
    ],
)
def test_a_pool_that_could_not_work_is_refused(tmp_path, pool, values, cause):
    command = [TOOLS / "helm", "template", CHART, f"--set=image=layerfold:1,{values}"]
    command.append(f"--set-file=hosts={certs(tmp_path / 'certs', pool)}/hosts.toml")
    done = subprocess.run(command, env={"HOME": str(tmp_path)}, capture_output=True, text=True)
    assert done.returncode and cause in done.stderr
