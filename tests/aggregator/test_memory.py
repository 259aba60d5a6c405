"""`memory_gb` bounds a real aggregator, which says at once if a model needs more."""

import asyncio
import json
import re
import subprocess
import sys

import pytest

from layerfold.errors import LayerfoldError
from layerfold.local import Placement
from layerfold.operator.client import OperatorClient
from layerfold.support.heap import machine_bytes


@pytest.mark.parametrize(
    ("group", "file"),
    [("0::/slice/unit", "slice/memory.max"), ("7:memory:/a:b", "memory/memory.limit_in_bytes")],
)
def test_the_default_follows_a_control_groups_limit(tmp_path, group, file):
    texts = {
        "proc/self/cgroup": group,
        f"sys/fs/cgroup/{file}": "1234\n",
        "sys/fs/cgroup/memory.max": "max\n",
    }
    for name, text in texts.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert machine_bytes(tmp_path) == 1234


async def test_an_aggregator_with_too_little_stays_out_and_names_a_setting_that_is_enough(start_cluster):
    cluster = await start_cluster()
    cluster.placements["aggregator-1"] = Placement(settings={"memory_gb": 0.2})
    await (small := cluster.add_aggregator()).start()
    async with asyncio.timeout(120):
        while not (
            told := re.search(r"a memory_gb of ([0-9.]+), and it has 0.2", str(await cluster.status()))
        ):
            await asyncio.sleep(0.2)
    with pytest.raises(LayerfoldError, match="memory_gb"):
        await OperatorClient([small.url], cluster.operator_token).status()
    cluster.placements["aggregator-2"] = Placement(settings={"memory_gb": float(told[1])})
    await (enough := cluster.add_aggregator()).start()
    await enough.ready()


def test_a_round_is_exact_and_within_a_tight_setting(pytestconfig):
    small = "--millions=24 --phones=40 --aggregators=2 --storage-nodes=1 --memory-gb=0.9 --json"
    run = subprocess.run(
        [sys.executable, "-m", "benchmarks.large_model", *small.split()],
        capture_output=True,
        cwd=pytestconfig.rootpath,
    )
    assert not run.returncode, run.stderr.decode()
    assert (result := json.loads(run.stdout))["verified"] and result["peak_memory_gb"] <= 0.9
