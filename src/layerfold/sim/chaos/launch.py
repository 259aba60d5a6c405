"""Starts runs, each in a process of its own, inside private namespaces where the system allows them."""

import asyncio
import os
import shutil
import sys
import tempfile
import threading
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from pathlib import Path

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.sim.chaos import network
from layerfold.sim.chaos.plan import Plan, Report
from layerfold.sim.chaos.run import run_local


async def launch(isolated: bool, plan: Plan, directory: Path) -> Report:
    order = msgspec.json.encode((plan, str(directory), isolated)).decode()
    process = await asyncio.create_subprocess_exec(
        *(network.ENTER if isolated else ()),
        *(sys.executable, "-m", __name__, order),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        env=os.environ | {"OMP_NUM_THREADS": "1"},
    )
    assert process.stdin and process.stdout
    with closing(process.stdin):
        output = await process.stdout.read()
        if status := await process.wait():
            return Report(seed=plan.seed, stall=f"the run itself failed, with status {status}")
    return msgspec.json.decode(output, type=Report)


async def campaign(
    runner: Callable[[Plan, Path], Awaitable[Report]],
    plans: Sequence[Plan],
    jobs: int,
    keep: Path | None,
    on_report: Callable[[Report], None],
) -> list[Report]:
    """The record and logs of a run that fails are kept even without `keep`."""
    slots = asyncio.Semaphore(jobs)

    async def run(plan: Plan) -> Report:
        async with slots:
            directory = _new_folder(keep, plan.seed)
            try:
                report = await runner(plan, directory)
            except LayerfoldError:
                shutil.rmtree(directory)
                raise
        if report.passed and not keep:
            await asyncio.to_thread(shutil.rmtree, directory)
        else:
            report.kept = str(directory)
        on_report(report)
        return report

    return await asyncio.gather(*map(run, plans))


def _new_folder(parent: Path | None, seed: int) -> Path:
    try:
        if parent:
            parent.mkdir(parents=True, exist_ok=True)
        return Path(tempfile.mkdtemp(prefix=f"chaos-{seed}-", dir=parent)).resolve()
    except OSError as error:
        raise LayerfoldError(f"cannot make a folder for the record: {error}") from None


def summary(reports: Sequence[Report]) -> dict[str, object]:
    counts = (
        "acknowledged",
        "receipts_unchecked",
        "versions",
        "faults_fired",
        "violations",
        "layers_stepped",
        "layers_carried_over",
        "files_swept",
    )
    return {
        "seeds": len(reports),
        **{name: sum(getattr(report, name) for report in reports) for name in counts},
        "stalls": sum(report.stall is not None for report in reports),
        "failed_seeds": [report.seed for report in reports if not report.passed],
        "longest_gap_s": max(report.longest_gap_s for report in reports),
        "longest_wait_s": max(report.longest_wait_s for report in reports),
        "slowest_recovery": max((*report.slowest_recovery, report.seed) for report in reports),
        "faults": dict(sorted(sum((Counter(report.faults) for report in reports), Counter[str]()).items())),
        "faults_unconfirmed": Counter(name for report in reports for name in report.faults_unconfirmed),
        "faults_left_out": reports[0].faults_left_out,
    }


def _end_with_parent() -> None:
    """Its end of the pipe closes however it dies. The nodes then die with this process."""
    os.read(sys.stdin.fileno(), 1)
    os._exit(1)


def main() -> None:
    threading.Thread(target=_end_with_parent, daemon=True).start()
    plan, directory, isolated = msgspec.json.decode(sys.argv[1], type=tuple[Plan, str, bool])
    try:
        report = asyncio.run(run_local(isolated, plan, Path(directory)))
    except LayerfoldError as error:
        report = Report(seed=plan.seed, storage_nodes=plan.storage_nodes, stall=str(error))
    sys.stdout.buffer.write(msgspec.json.encode(report))


if __name__ == "__main__":
    main()
