import asyncio
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from tests.audit import cluster


@pytest.mark.parametrize(("server_s", "loop_s", "due"), [(0, 3.5, "ok"), (3.5, 0, None)])
async def test_a_probe_times_the_server_and_not_the_audits_loop(server_s, loop_s, due, tmp_path):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(server_s)
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\nok")

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        node = cluster.Address(f"http://127.0.0.1:{server.server_port}", "127.0.0.1")
        probe = asyncio.create_task(cluster.Deployed(tmp_path, None).get(node, "/readyz"))
        await asyncio.sleep(0)
        time.sleep(loop_s)
        assert await probe == due
