"""What `status` still gets wrong."""

import asyncio
import json
import os

import pytest
from aiohttp.test_utils import make_mocked_request

from layerfold.aggregator.http.answers import AGGREGATOR
from layerfold.aggregator.http.watch_routes import WatchRoutes
from layerfold.protocol import tokens
from tests.operator.test_stalls import ROOT
from tests.simulation.world import KEY, simulate


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="being cut off looks the same as an outage")
def test_a_revoked_key_reads_no_nodes_from_an_aggregator_that_is_cut_off():
    async def main(world):
        [server] = await world.start(servers=1)
        headers = {"Authorization": f"Bearer {tokens.sign(KEY, 'viewer')}"}
        server.link.refuses = lambda label: True
        await asyncio.sleep(1)
        world.configure(operators={})
        request = make_mocked_request("GET", "/", headers, app={AGGREGATOR: server.core})
        return json.loads((await WatchRoutes(server.core).status(request)).body)

    assert "storage" not in simulate(main)


@pytest.mark.xfail(raises=AssertionError, reason="it then gives no status to compare with the others'")
async def test_status_advises_on_an_aggregator_that_has_lost_the_ledger_too(cli, start_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT), os.pathsep)
    cli.use(cluster := await start_cluster(storage_nodes=3, module="tests.operator.faulty"))
    await (other := cluster.add_aggregator()).start()
    await other.ready()
    (other.directory / "firewall").write_text(" ".join(cluster.storage_urls[1:]))
    await asyncio.sleep(12)  # It believes for 10 s that a node serves the ledger.
    warnings = json.loads((await cli.run("status", "--json"))[1])["warnings"]
    assert "cannot reach storage-1, storage-2, though others can: mend its network" in " ".join(warnings)
