"""`layerfold chaos` tries to catch a cluster breaking a promise."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._options import JsonOption
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.sim.chaos.plan import Report


def register(app: typer.Typer) -> None:
    app.command()(chaos)


def chaos(
    seed: Annotated[
        int, typer.Option(min=0, help="Sets the faults, the cluster's size and the optimiser.")
    ] = 0,
    seconds: Annotated[float, typer.Option(min=0, help="How long new faults are begun.")] = 60,
    seeds: Annotated[int, typer.Option(min=1, help="Run this many seeds, counting up from --seed.")] = 1,
    jobs: Annotated[int, typer.Option(min=1, help="Seeds at a time. Allow 2 cores for each.")] = 1,
    storage_nodes: Annotated[
        int | None,
        typer.Option(min=3, max=15, help="Default: 3 to 7, by seed. Above 7 the ledger has its own."),
    ] = None,
    fault: Annotated[
        list[str] | None, typer.Option(help="Draw only these, such as 'crash_*'. Repeatable.")
    ] = None,
    private: Annotated[
        bool, typer.Option("--private", help="Run private rounds, and check their noise.")
    ] = False,
    masked: Annotated[
        bool, typer.Option("--masked", help="Run masked rounds, and make their nine key holders fail too.")
    ] = False,
    models: Annotated[
        int,
        typer.Option(
            min=1,
            max=15,
            help="With several, one more is added and deleted under load. From four, they are moved too.",
        ),
    ] = 1,
    upgrade: Annotated[
        bool,
        typer.Option(
            "--upgrade",
            help="Also go to a made-up next release, back, and there for good, a server at a time.",
        ),
    ] = False,
    plant: Annotated[
        str | None, typer.Option(help="Put this bug in the aggregators, to see it caught.")
    ] = None,
    cluster: Annotated[
        Path | None,
        typer.Option(
            help="Load and check the running test cluster of this operator.toml, and inject nothing."
        ),
    ] = None,
    init: Annotated[
        bool, typer.Option("--init", help="First give that cluster, which must be new, the tiny model.")
    ] = False,
    check: Annotated[Path | None, typer.Option(help="Only check the record in this folder.")] = None,
    check_ins_per_s: Annotated[float, typer.Option(min=1, help="How many phones arrive a second.")] = 100,
    stall_seconds: Annotated[float, typer.Option(min=1, help="No progress for this long is a stall.")] = 45,
    keep: Annotated[
        Path | None, typer.Option(help="Keep records and logs here, also if the run passes.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run load while nodes fail, and check all that clients saw against the promises."""
    import asyncio
    from functools import partial

    import msgspec

    from layerfold.sim.chaos import launch, network, plan, run

    if cluster and (
        seeds > 1 or fault or plant or private or masked or storage_nodes or models > 1 or upgrade
    ):
        raise LayerfoldError(
            "--cluster goes with none of --seeds, --fault, --plant, --private, --masked, --storage-nodes, "
            "--models, --upgrade"
        )
    if init and not cluster:
        raise LayerfoldError("--init needs --cluster")
    if check:
        reports = [run.judge(check, plan.Report())]
        _tell(reports[0])
    else:
        plans = [
            plan.Plan(
                seed=number,
                seconds=seconds,
                storage_nodes=storage_nodes or (3, 5, 7, 4, 6, 3, 5)[number % 7],
                faults=fault or (() if plant else ("*",)),
                check_ins_per_s=check_ins_per_s,
                stall_s=stall_seconds,
                private=private,
                masked=masked,
                models=models,
                upgrade=upgrade,
                plant=plant,
            )
            for number in range(seed, seed + seeds)
        ]
        run.require_known_names(plans[0])
        if why := None if cluster else network.why_unavailable():
            print(
                f"No private namespaces, so partitions and full volumes are left out: {why}", file=sys.stderr
            )
        runner = partial(run.run_existing, cluster, init) if cluster else partial(launch.launch, why is None)
        reports = asyncio.run(launch.campaign(runner, plans, jobs, keep, _tell))
    if as_json:
        print(msgspec.json.encode(launch.summary(reports) if len(reports) > 1 else reports[0]).decode())
    raise typer.Exit(0 if all(report.passed for report in reports) else 1)


def _tell(report: "Report") -> None:
    lines = [
        f"seed {report.seed} {'passed' if report.passed else 'FAILED'}: {report.acknowledged} acknowledged, "
        f"{report.versions} versions, {report.faults_fired} faults fired, {report.violations} violations, "
        f"at most {report.longest_gap_s:.0f} s without a receipt, "
        f"and {report.longest_wait_s:.1f} s for one phone",
        *report.details,
    ]
    notes = {
        "stall": report.stall,
        "receipts that could not be checked": report.receipts_unchecked,
        "not seen to fire": ", ".join(report.faults_unconfirmed),
        "left out": ", ".join(report.faults_left_out),
        "layer steps whose optimiser state the checker cannot know": report.layers_not_recomputed,
        "record and logs": report.kept,
    }
    print(*lines, *(f"{name}: {note}" for name, note in notes.items() if note), sep="\n  ", flush=True)
