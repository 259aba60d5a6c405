"""A pool: any number of aggregators start from one folder, with the authority locked away."""

import asyncio
import contextlib
import os
import re
import shutil
import ssl
import sys

import aiohttp
import pytest
from msgspec.structs import replace

from layerfold import storage
from layerfold.errors import LayerfoldError
from layerfold.local import Node
from layerfold.local.ports import Ports
from layerfold.operator import deployment, settings, survey
from layerfold.operator.initialise import first_config, initialise
from layerfold.operator.new_model import add_model
from layerfold.protocol import records
from layerfold.sim import shapes
from layerfold.sim.fleet import Fleet, FleetSettings
from layerfold.sim.phones.payloads import open_pool, write_pool
from layerfold.sim.phones.population import MAKERS, Population
from layerfold.storage.node.etcd.child import find_etcd
from layerfold.support import tls
from layerfold.trust import keys
from tests.support.python_tls import server_context
from tests.trust.callers import layerfold

pytestmark = pytest.mark.usefixtures("only_loopback")

POOL = "pool.fl.test"


async def until(probe):
    """Thirteen servers may share a loaded core or two, and each look costs nine handshakes."""
    async with asyncio.timeout(240):
        while not await probe():
            await asyncio.sleep(1)


def certs(folder, **changes):
    return deployment.write(folder, deployment.read_hosts(folder).changed(**changes))


@pytest.fixture
def folder(tmp_path):
    certs(
        tmp_path, storage=["s1.fl.test"], aggregators=["a1.fl.test"], pools=[POOL], public_names=["fl.test"]
    )
    return tmp_path


def passes_for(folder, owner, kind, host):
    """Whether the operator, calling `host`, would accept that certificate."""
    own, caller = folder / "hosts" / owner, folder / "operator"
    server = server_context(tls.Identity(f"{own}/{kind}.crt", f"{own}/{kind}.key"))
    client = ssl.create_default_context(cafile=caller / "ca.crt")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ends = client.wrap_bio(down, up, server_hostname=host), server.wrap_bio(up, down, True)
    for end in ends:
        with pytest.raises(ssl.SSLWantReadError):
            end.do_handshake()
    with contextlib.suppress(ssl.SSLCertVerificationError):
        ends[0].do_handshake()
        return True
    return False


def test_a_pools_certificates_pass_for_no_other_server_and_no_other_passes_for_it(folder):
    hosts = "s1.fl.test", "a1.fl.test", "fl.test", POOL, f"m7.{POOL}"

    def accepted(owner, kind):
        return [host for host in hosts if passes_for(folder, owner, kind, host)]

    assert accepted(POOL, "cluster") == [POOL]
    assert accepted(POOL, "phones") == ["fl.test", POOL, f"m7.{POOL}"]
    assert accepted("s1.fl.test", "cluster") == ["s1.fl.test"]
    pools, fixed = ({path.name for path in (folder / "hosts" / one).iterdir()} for one in (POOL, hosts[1]))
    assert pools == fixed


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"pools": ["fl.test"]}, "could pass for s1.fl.test"),
        ({"pools": ["a1.fl.test"]}, "could pass for a1.fl.test"),
        ({"storage": [f"s2.{POOL}"]}, f"could pass for s2.{POOL}"),
        ({"holders": [f"acme.{POOL}"]}, f"could pass for acme.{POOL}"),
        ({"pools": [f"eu.{POOL}"]}, f"could pass for eu.{POOL}"),
        ({"pools": ["10.0.0.1"]}, "a name of its own"),
        ({"pools": ["localhost"]}, "a name of its own"),
        ({"forget": ["a1.fl.test"]}, "at least one"),
        ({"forget": [POOL], "storage": [POOL]}, "is a pool's folder"),
        ({"forget": ["s1.fl.test"], "storage": ["s2"], "pools": ["s1.fl.test"]}, "single host's folder"),
    ],
)
def test_a_pool_shares_its_name_and_keys_with_no_host(folder, changes, cause):
    listed = (folder / "hosts.toml").read_bytes()
    with pytest.raises(LayerfoldError, match=cause):
        certs(folder, **changes)
    assert (folder / "hosts.toml").read_bytes() == listed


def test_certs_says_when_a_pool_needs_its_files_again(folder):
    def is_told(notes):
        return any(str(folder / "hosts" / POOL) in note for note in notes)

    assert not is_told(certs(folder, aggregators=["a2.fl.test"]).notes)
    assert is_told(certs(folder, storage=["s2.fl.test"]).notes)
    assert "s2.fl.test" in (folder / "hosts" / POOL / "aggregator.toml").read_text()
    assert is_told(deployment.left_to_replace(folder))
    assert POOL not in (folder / "operator/operator.toml").read_text()


@pytest.mark.skipif(not find_etcd(), reason="needs etcd")
@pytest.mark.parametrize("models", [1, 4])
async def test_three_become_twelve_and_three_again_while_rounds_run(tmp_path, tiny_settings, models, request):
    request.addfinalizer((ports := Ports()).release)
    folder, node_at = tmp_path / "certs", f"127.0.0.1:{ports.reserve()}"
    fixed_at = [f"127.0.0.{n}:{ports.reserve()}" for n in (2, 3, 4)]
    hosts = "--storage", node_at, "--aggregator", ",".join(fixed_at), "--pool", POOL
    assert (await layerfold("certs", folder, *hosts, "--data-dir", tmp_path / "data")).returncode == 0
    shutil.rmtree(folder / "authority")
    operator = settings.load(folder / "operator/operator.toml")

    def server(role, host, address, *options):
        """With a copy of the host's folder."""
        own = shutil.copytree(folder / "hosts" / host, tmp_path / address)
        (own / f"{role}.toml").rename(own / "settings.toml")
        command = [sys.executable, "-m", "layerfold", role, *options]
        return Node(address, f"https://{address}", own, command, os.environ, trust)

    trust = tls.client_context(operator.cluster_tls)
    quick = "--set=commit_interval_s=0.2", "--set=fence_after_s=60", "--set=memory_gb=2"
    node = server("storage", "127.0.0.1", node_at)
    fixed = [server("aggregator", at.partition(":")[0], at, *quick) for at in fixed_at]
    pool_at = [f"127.0.0.1:{ports.reserve()}" for _ in range(9)]
    pool = [server("aggregator", POOL, at, f"--listen={at}", *quick) for at in pool_at]
    makers = {name: keys.create_key(tmp_path / name) for name in MAKERS}
    layout, rules = shapes.of_sizes([1000] * 4), replace(tiny_settings, goal=40, simulated_phones=True)
    write_pool(tmp_path / "payloads", layout, "int4", 0)
    versions = dict.fromkeys(["default", *(f"m{n}" for n in range(1, models))], 0)

    async def play(model):
        """Each round's totals are recomputed from the updates that have a receipt."""
        urls, pace = (
            [one.url for one in fixed + pool],
            FleetSettings(model=model, check_ins_per_s=40 / models),
        )
        with open_pool(tmp_path / "payloads") as source:
            fleet = Fleet(urls, makers, Population(layers=4), source, pace, operator.ssl_context())
            async with contextlib.aclosing(fleet.rounds(1000)) as reports:
                async for report in reports:
                    assert not report.problems
                    versions[model] = report.manifest.version

    async def the_open_rounds_end():
        before = dict(versions)

        async def have_ended():
            return all(versions[model] > version for model, version in before.items())

        await until(have_ended)

    async def counting():
        """How many of the pool have counted an update. Each has the figure to scale by."""
        async with aiohttp.ClientSession() as session:
            texts = [await (await session.get(f"{one.url}/metrics", ssl=trust)).text() for one in pool]
        assert all(re.search(r"^layerfold_load (0|1|\d.*e-)", text, re.M) for text in texts)
        return sum("\nlayerfold_updates_total 0.0" not in text for text in texts)

    async def most_are_counting():
        return await counting() >= 5

    async with contextlib.AsyncExitStack() as stack:
        for one in node, *fixed, *pool:
            stack.push_async_callback(one.kill)
        await asyncio.gather(*(one.start() for one in (node, *fixed)))
        nodes = await stack.enter_async_context(storage.connect(operator.storage, operator.cluster_tls))
        first, checkpoint = (
            first_config(rules, keys.load_key(operator.key_path), makers),
            shapes.filled(layout, 0),
        )
        await initialise(nodes.ledger, nodes.blobs, checkpoint, first, patience_s=120)
        for name in list(versions)[1:]:
            await add_model(nodes.ledger, nodes.blobs, name, checkpoint, records.Config(settings=rules))
        await asyncio.gather(*(one.ready() for one in fixed))
        async with asyncio.TaskGroup() as group:
            playing = [group.create_task(play(model)) for model in versions]
            await the_open_rounds_end()
            await asyncio.gather(*(one.start() for one in pool))
            await asyncio.gather(*(one.ready() for one in pool))
            await until(most_are_counting)
            assert len((await survey.diagnose(operator, 0)).aggregators) == 12
            await asyncio.gather(*(one.stop(120) for one in pool))
            for _ in range(2):
                await the_open_rounds_end()
            for task in playing:
                task.cancel()
        assert [one.returncode for one in pool] == [0] * 9
        assert any("handing_over" in one.log_path.read_text() for one in pool) == (models > 1)
        for model in versions:
            status = await survey.diagnose(operator, 0, model)
            assert not status.absent and not any(one.in_pool for one in status.aggregators)
