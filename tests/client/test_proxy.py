"""Downloads through a real caching proxy, which is what a CDN is."""

import asyncio
import os
import shutil
import subprocess

import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.client import Client
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation, Profile
from layerfold.protocol.update import encode_update
from tests.kit.ports import free_address

NGINX = shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin")
pytestmark = pytest.mark.skipif(not NGINX, reason="nginx is not installed")

# No rule here says what to cache or for how long: the aggregator's own headers must be enough.
CONFIG = """
daemon off;
{user}
pid nginx.pid;
events {{}}
http {{
    log_format cache '$upstream_cache_status $status $uri';
    access_log access.log cache;
    client_body_temp_path body; proxy_temp_path proxy;
    fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
    proxy_cache_path cache keys_zone=files:1m;
    server {{
        listen 127.0.0.1:{port};
        location / {{ proxy_pass {upstream}; proxy_cache files; }}
    }}
}}
"""


@pytest.fixture
async def proxied(start_cluster, tiny_settings, tmp_path):
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1))
    port = free_address()[1]
    user = "user root;" if os.geteuid() == 0 else ""
    (tmp_path / "nginx.conf").write_text(CONFIG.format(user=user, port=port, upstream=cluster.urls[0]))
    with subprocess.Popen([NGINX, "-p", tmp_path, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        yield cluster, f"http://127.0.0.1:{port}"
        nginx.terminate()


async def test_files_are_served_and_resumed_from_the_proxy_and_nothing_else_is_cached(
    proxied, tiny_checkpoint, tmp_path
):
    cluster, url = proxied
    token = tokens.sign(cluster.maker_keys["maker-0"], "phone", maker="maker-0", subject="p")
    async with Client(url, token, cache_dir=tmp_path / "phone") as client:
        assert (await client.latest()).version == 0
        while not isinstance(invitation := await client.check_in(Profile(2)), Invitation):
            await asyncio.sleep(0.05)
        model = await client.download(invitation)
        await client.upload(invitation, encode_update(model.manifest.layout, {3: np.ones(72, "f4")}, 1))
        while (await client.latest()).version == 0:
            await asyncio.sleep(0.05)

        async def resume():
            for path in (tmp_path / "phone").iterdir():
                os.truncate(path, 1)
            return await client.download(invitation)

        await resume()  # the first download took the bundle, so this one brings the layers to the proxy
        await cluster.aggregators[0].kill()
        again = await resume()
        for file in model.manifest.layer_files("int6"):
            (tmp_path / "phone" / file.name).unlink()
        cold = await client.download(invitation)

    for one in model, again, cold:
        np.testing.assert_equal(one.tensors, dict(tiny_checkpoint.tensors))
        assert one.assets == tiny_checkpoint.assets
    log = [line.split() for line in (tmp_path / "access.log").read_text().splitlines()]
    hits = [(status, path) for cache, status, path in log if cache == "HIT"]
    assert hits.pop() == ("200", f"/v1/files/{invitation.base.manifest}.int6")
    assert hits and all(status == "206" and path.startswith("/v1/files/") for status, path in hits)
