"""Shows what grows with rounds: `python benchmarks/soak.py --rounds 1000`.

Three storage nodes and two aggregators run the chaos tool's load, with no faults, so that no restart can
hide a leak. The checker then judges every round. It exits non-zero on a violation, or if something grew.
"""

import argparse
import asyncio
import contextlib
import json
import shutil
import sys
import tempfile
import time
from pathlib import Path
from statistics import linear_regression

import psutil
from msgspec.structs import replace

from layerfold.local import LocalCluster
from layerfold.protocol import names
from layerfold.sim.chaos import model
from layerfold.sim.chaos.crowd import open_load
from layerfold.sim.chaos.plan import Report
from layerfold.sim.chaos.run import judge

SAMPLES = 50
GROWTH = 1.2
SLACK = {"mb": 4, "fds": 20, "files": 30}
"""A measure grew if its peak in the last quarter is over GROWTH times that in the second, plus this."""
MAY_GROW = ("round", "version_files")
LIMITS = {"etcd_log_mb": 2 * 64 + SLACK["mb"]}
"""These grow in steps up to a known size, so every sample is held to that. A file of etcd's log is 64 MB."""
PURGED_WITHIN_S = 35


def kept_log_bytes(data_dir: Path, now_unix: float) -> int:
    """etcd keeps two files. When it begins a third, the oldest stays until its next purge, one every 30 s."""
    files = []
    for path in sorted(data_dir.rglob("*.wal")):
        with contextlib.suppress(FileNotFoundError):
            files.append(path.stat())
    is_purge_pending = len(files) > 2 and now_unix - files[-2].st_mtime < PURGED_WITHIN_S
    return sum(file.st_size for file in files[is_purge_pending:])


def measure(cluster: LocalCluster) -> dict[str, float]:
    """For each measure, the largest among the nodes."""
    storage = [psutil.Process(node.pid) for node in cluster.storage]
    groups = {
        "aggregator": [psutil.Process(node.pid) for node in cluster.aggregators],
        "storage": storage,
        "etcd": [child for process in storage for child in process.children()],
    }
    sample = {}
    for role, processes in groups.items():
        sample[f"{role}_mb"] = max(process.memory_info().rss for process in processes) / 1e6
        sample[f"{role}_fds"] = max(process.num_fds() for process in processes)
    sample["scratch_files"] = max(len(list(node.data_dir.rglob("*"))) for node in cluster.aggregators)
    blobs = [[names.parse(path.name) for path in node.data_dir.rglob("*")] for node in cluster.storage]
    for measure, kind in (("sum_files", names.SumName), ("version_files", names.VersionFileName)):
        sample[measure] = max(sum(isinstance(blob, kind) for blob in held) for held in blobs)
    disks = [node.data_dir for node in cluster.storage]
    sample["etcd_database_mb"] = max(path.stat().st_size for disk in disks for path in disk.rglob("db")) / 1e6
    sample["etcd_log_mb"] = max(kept_log_bytes(disk, time.time()) for disk in disks) / 1e6
    return sample


def grown(samples: list[dict[str, float]]) -> list[str]:
    quarter = len(samples) // 4

    def has_grown(name: str) -> bool:
        values = [sample[name] for sample in samples]
        if name in LIMITS:
            return max(values) > LIMITS[name]
        return (
            max(values[-quarter:]) > GROWTH * max(values[quarter : 2 * quarter]) + SLACK[name.split("_")[-1]]
        )

    return [name for name in samples[0] if name not in MAY_GROW and has_grown(name)]


def kb_per_round(samples: list[dict[str, float]]) -> dict[str, float]:
    """The slope over the second half. Each process has an index of the kept versions, so it is not zero."""
    half = samples[len(samples) // 2 :]
    rounds = [sample["round"] for sample in half]
    return {
        name.removesuffix("_mb"): round(
            1000 * linear_regression(rounds, [sample[name] for sample in half]).slope, 1
        )
        for name in samples[0]
        if name.endswith("_mb")
    }


async def soak(directory: Path, rounds: int) -> list[dict[str, float]]:
    settings, samples = (
        replace(model.settings(seed=1), goal=12, quorum=2, quorum_wait_s=0, deadline_s=0.5),
        [],
    )
    timing = {"commit_interval_s": 0.05, "poll_s": 0.1, "resume_s": 10}
    async with LocalCluster(directory / "cluster", ledger="etcd", aggregator_settings=timing) as cluster:
        await cluster.init(model.checkpoint(seed=1), settings)
        async with open_load(directory, cluster.urls, cluster.maker_keys, settings, seed=1) as load:
            load.start()
            for step in range(1, SAMPLES + 1):
                while load.reader.seen_version < rounds * step / SAMPLES:
                    await load.progress()
                samples.append(
                    {"round": load.reader.seen_version} | await asyncio.to_thread(measure, cluster)
                )
                if step == 1:
                    print(*samples[0])
                print(
                    *(f"{value:{len(name)}.{name.endswith('mb'):d}f}" for name, value in samples[-1].items()),
                    flush=True,
                )
            await load.stop()
            await load.audit()
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=1000)
    rounds, directory = parser.parse_args().rounds, Path(tempfile.mkdtemp(prefix="soak-"))
    print(f"The record and logs are in {directory}, which is kept if the run fails.", flush=True)
    samples = asyncio.run(soak(directory, rounds))
    report = judge(directory, Report())
    for detail in report.details:
        print(detail)
    result = {
        "versions": report.versions,
        "acknowledged": report.acknowledged,
        "violations": report.violations,
    }
    print(json.dumps(result | {"grown": grown(samples), "kb_per_round": kb_per_round(samples)}))
    if report.violations or grown(samples):
        sys.exit(1)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
