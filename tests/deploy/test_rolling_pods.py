"""The chart's job, against a stand-in for Kubernetes's API on loopback."""

import contextlib
import shutil
import ssl

import pytest
from aiohttp import web

from layerfold.errors import LayerfoldError
from layerfold.operator import rolling_pods
from tests.kit.wire import issue


@contextlib.asynccontextmanager
async def api_with(tmp_path, pools):
    async def answer(request):
        return web.json_response({"items": pools if request.path.endswith("/deployments") else []})

    identity, context = issue(tmp_path / "tls"), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(identity.cert, identity.key)
    shutil.copy(identity.ca, tmp_path / "ca.crt")
    for name in "token", "namespace":
        (tmp_path / name).write_text("fl")
    await (runner := web.ServerRunner(web.Server(answer))).setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=context).start()
        yield f"https://127.0.0.1:{runner.addresses[0][1]}"
    finally:
        await runner.cleanup()


@pytest.mark.parametrize("lag", [{"updatedReplicas": 2}, {"readyReplicas": 0}, {"observedGeneration": 1}])
async def test_the_job_does_not_succeed_before_a_pool_has_the_new_values(tmp_path, lag):
    done = {"observedGeneration": 2, "replicas": 4, "updatedReplicas": 4, "readyReplicas": 4}
    pool = {"metadata": {"name": "night", "generation": 2}, "spec": {"replicas": 4}, "status": done | lag}
    async with api_with(tmp_path, [pool]) as url:
        with pytest.raises(LayerfoldError, match="the pool night has old pods"):
            await rolling_pods.roll(url, tmp_path, "layerfold", 0, print)
        pool["status"] = done
        await rolling_pods.roll(url, tmp_path, "layerfold", 0, print)


async def test_the_job_verifies_the_api_but_not_as_strictly_as_newer_pythons(tmp_path, monkeypatch):
    made, real = [], ssl.create_default_context

    def as_since_python_3_13(**options):
        made.append(context := real(**options))
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", as_since_python_3_13)
    async with api_with(tmp_path, []) as url:
        await rolling_pods.roll(url, tmp_path, "layerfold", 0, print)
        assert not made[0].verify_flags & ssl.VERIFY_X509_STRICT
        shutil.copy(issue(tmp_path / "other").ca, tmp_path / "ca.crt")
        with pytest.raises(LayerfoldError, match=r"(?i)certificate"):
            await rolling_pods.roll(url, tmp_path, "layerfold", 0, print)
