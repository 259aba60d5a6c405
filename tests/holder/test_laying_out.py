"""Holders as `certs` and `up` lay them out."""

import os
import sys
import tomllib

import pytest
import tomli_w

from layerfold.errors import LayerfoldError
from layerfold.holder import client
from layerfold.local import LocalCluster
from layerfold.local.node import Node
from layerfold.local.ports import Ports
from layerfold.operator import deployment
from layerfold.protocol import tokens
from layerfold.support import tls
from layerfold.trust import keys
from tests.kit.holders import open_layer
from tests.kit.masked import Operator, Parties

pytestmark = pytest.mark.usefixtures("only_loopback")


def certs(folder, **changes):
    return deployment.write(folder, deployment.read_hosts(folder).changed(**changes))


async def test_a_maker_runs_the_folder_that_certs_made_with_a_key_that_the_operator_never_had(tmp_path):
    ports, place = Ports(), tmp_path / "holders/127.0.0.1"
    address = f"127.0.0.1:{ports.reserve()}"
    certs(tmp_path, storage=["s.example"], aggregators=["a.example"])
    assert "holders" not in (tmp_path / "hosts.toml").read_text()
    with pytest.raises(LayerfoldError, match="its maker's own"):
        certs(tmp_path, holders=["a.example"])
    changed, (note,) = certs(tmp_path, holders=[address])
    assert changed == [place] and "keys generate" in note and certs(tmp_path) == ([], [])
    assert {path.name for path in place.iterdir()} == {"ca.crt", "holder.crt", "holder.key", "holder.toml"}

    public = tokens.public_hex(keys.create_key(place / "identity.key"))
    own = {"name": "acme", "data_dir": "data", "holders": {"acme": [public]}, "makers": {}}
    (place / "settings.toml").write_text(
        tomli_w.dumps(tomllib.loads((place / "holder.toml").read_text()) | own)
    )
    aggregator = tmp_path / "hosts/a.example"
    identity = tls.Identity(*(str(aggregator / name) for name in ("cluster.crt", "cluster.key", "ca.crt")))
    command = [sys.executable, "-m", "layerfold", "holder"]
    node = Node("acme", f"https://{address}", place, command, os.environ, tls.client_context(identity))
    try:
        await node.start()
        async with client.connect({"acme": client.Seat(node.url, (public,))}, identity) as holders:
            assert (await holders.greetings("any")).keys() == {"acme"}
    finally:
        await node.kill()
        ports.release()


@pytest.mark.parametrize("has_tls", [False, True])
async def test_a_local_clusters_holders_open_its_makers_phones_after_a_restart(tmp_path, has_tls):
    given = {"storage_nodes": 1, "aggregators": 0, "makers": ["acme"], "ledger": "sqlite", "tls": has_tls}
    async with (
        LocalCluster(tmp_path, **given, holders=2) as cluster,
        client.connect(cluster.seats, cluster.identity) as holders,
    ):
        offers = [each.offer for each in (await holders.greetings("one")).values()]
    assert {offer.holder for offer in offers} == {"acme", "holder-1"}
    parties = Parties(0)
    parties.maker_keys = cluster.maker_keys
    operator = Operator(parties, parties.round(offers)).play("acme", 10)
    async with (
        LocalCluster(tmp_path, **given) as cluster,
        client.connect(cluster.seats, cluster.identity) as holders,
    ):
        votes = await holders.certify(operator.round, operator.plan().digest, 60)
        assert operator.error(0, (await open_layer(holders, operator, 0, votes))[1]["acme"]) < 0.01
