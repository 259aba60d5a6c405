"""`layerfold simulate`: a population of phones plays rounds on a running test cluster."""

import asyncio
import json
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli._operator import require_one_model, say, show
from layerfold.cli._options import ConfigOption, JsonOption, NameOption
from layerfold.cli._signals import run_stoppably
from layerfold.cli._torch import require_extra, require_torch
from layerfold.cli.bench import Layers, PopulationSize
from layerfold.cli.rehearse import PassagesOption, ScoreEveryOption
from layerfold.errors import LayerfoldError
from layerfold.protocol.recipe import Wire

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.settings import OperatorSettings
    from layerfold.sim.fleet import RoundReport
    from layerfold.sim.rehearsal.run import Options

_NARRATE_S = 10


def register(app: typer.Typer) -> None:
    app.command()(simulate)


def _print(report: "RoundReport", as_json: bool) -> None:
    from collections import Counter

    record, results = report.manifest.round, Counter(outcome.result for outcome in report.outcomes)
    by_layer = [layer.phones for layer in record.layers] if record else []
    unknown_layers = sorted({layer for one in report.strangers for layer in one.layers})
    if as_json:
        line = {"version": report.manifest.version, "results": results, "by_layer": by_layer}
        line |= {"from_other_clients": len(report.strangers), "layers_not_recomputed": unknown_layers}
        print(json.dumps(line | {"verified": not report.problems, "problems": report.problems}), flush=True)
        return
    counts = ", ".join(f"{count:,} {result}" for result, count in results.most_common())
    print(f"Version {report.manifest.version}: {counts}", f"Phones by layer: {by_layer}", sep="\n  ")
    if record and by_layer != (opened := [layer.toward_quorum for layer in record.layers]):
        print(f"  In opened buckets: {opened}")
    if report.strangers:
        print(f"  {len(report.strangers):,} more were counted from an earlier run or another client.")
    checked = "totals exactly once"
    if report.manifest.is_private:
        checked = "counts. Totals with noise are not recomputed"
    elif unknown_layers:
        checked = f"counts exactly once. Totals with those phones are not recomputed: layers {unknown_layers}"
    print("  " + "\n  ".join(report.problems or [f"Every receipt is in the {checked}."]), flush=True)


def _operator(cluster: "OperatorSettings", name: str | None) -> "OperatorClient":
    from layerfold.operator.client import OperatorClient

    return OperatorClient(cluster.aggregators, cluster.operator_token(), cluster.ssl_context(), model=name)


async def _require_the_standin(operator: "OperatorClient") -> None:
    """Before any phone checks in, since a round waits for those that it has invited."""
    from layerfold.sim.standin.model import SHAPE_ASSET, shape_of

    manifest = await operator.manifest()
    file = manifest.assets.get(SHAPE_ASSET)
    shape_of({SHAPE_ASSET: await operator.file(file.name, manifest.model or "")} if file else {})


async def _narrate(cluster: "OperatorSettings", name: str | None) -> None:
    """Phones are not told why a round is slow, so ask as the operator."""
    while True:
        await asyncio.sleep(_NARRATE_S)
        try:
            status = await _operator(cluster, name).status(history=1)
            print(f"Round {status.round.number}: {status.waiting_for}", file=sys.stderr, flush=True)
        except LayerfoldError as error:
            print(error, file=sys.stderr, flush=True)


def _play_text(
    cluster: "OperatorSettings",
    name: str | None,
    text: Path,
    key_paths: list[Path],
    options: "Options",
    workers: int | None,
    as_json: bool,
) -> None:
    from layerfold.sim.rehearsal import live, report, session, users
    from layerfold.trust.keys import load_key

    keys = cluster.load_maker_keys() | {path.stem: load_key(path) for path in key_paths}
    folder = users.read(text)
    points = []
    session.tell(*folder.notes)

    def on_version(played: live.Played) -> None:
        counts = ", ".join(f"{count:,} {outcome}" for outcome, count in played.outcomes.most_common())
        lines = [f"Version {played.version}: {counts}. Phones by layer: {played.by_layer}"] * bool(
            played.by_layer
        )
        if point := played.point:
            points.append(point)
            lines.append(f"Version {played.version} has {report.in_words(point.overall)}")
        show(as_json, played._asdict(), *lines)

    async def play() -> None:
        if name is None:
            await require_one_model(_operator(cluster, None))
        narrating = asyncio.create_task(_narrate(cluster, name))
        try:
            await live.play(cluster, _operator(cluster, name), folder, keys, options, workers, on_version)
        finally:
            narrating.cancel()

    run_stoppably(play())
    say([] if as_json else ["", *report.by_maker(points)])


def simulate(
    config: ConfigOption = None,
    rounds: Annotated[int, typer.Option(min=1, help="How many rounds to play.")] = 1,
    train: Annotated[
        bool,
        typer.Option("--train", help="Really train the stand-in model. Without it, send generated updates."),
    ] = False,
    text: Annotated[
        Path | None,
        typer.Option(
            help="Really train your own model, with a phone for each MAKER/USER.txt in this folder."
        ),
    ] = None,
    keys: Annotated[
        list[Path] | None,
        typer.Option(
            "--key", metavar="MAKER.pem", help="With --text: a maker's private key, to sign tokens."
        ),
    ] = None,
    passages: PassagesOption = 32,
    score_every: ScoreEveryOption = None,
    population: PopulationSize = 2_000_000,
    workers: Annotated[
        int | None,
        typer.Option(
            min=1, help="Phones at work at once. Default: 16, or one a core with --train or --text."
        ),
    ] = None,
    wire: Annotated[
        Wire | None,
        typer.Option(help="The type of the uploads. Default: the recipe's with --train, or float32."),
    ] = None,
    layers: Layers = "priced",
    vanish: Annotated[float, typer.Option(min=0, max=0.9, help="The share that never finishes.")] = 0.15,
    shuffled: Annotated[float, typer.Option(min=0, max=1, help="The share with a random maker label.")] = 0,
    seed: Annotated[int, typer.Option(min=0, help="It decides the phones, and their text or updates.")] = 0,
    name: NameOption = None,
    as_json: JsonOption = False,
) -> None:
    """Play rounds with simulated phones, and check each version against their receipts.

    With --text, each phone is the Python client, and checks its own receipt. The versions are then scored as
    `rehearse` scores them, so that the two can be compared.
    """
    import os
    import tempfile
    from contextlib import AsyncExitStack, aclosing
    from functools import partial

    from layerfold.operator import settings
    from layerfold.protocol.masking import Seat
    from layerfold.sim.bench.slices import current_layout
    from layerfold.sim.fleet import Churn, Fleet, FleetSettings, Source
    from layerfold.sim.phones import strangers
    from layerfold.sim.phones.payloads import open_pool, write_pool
    from layerfold.sim.phones.population import MAKERS, Population, makers_for
    from layerfold.support import descriptors

    if text is not None:
        if train or wire or shuffled:
            raise LayerfoldError("--text takes none of --train, --wire and --shuffled")
        require_extra("simulate --text", "rehearse", "torch", "transformers")
        from layerfold.sim.rehearsal.run import Options

        options = Options(rounds=rounds, passages=passages, score_every=score_every, seed=seed)
        return _play_text(settings.load(config), name, text, keys or [], options, workers, as_json)
    if keys:
        raise LayerfoldError("--key is for the phones of --text")
    if train:
        require_torch("simulate --train")
    cluster = settings.load(config)
    busy = workers or (os.cpu_count() or 1 if train else 16)

    async def play() -> bool:
        if name is None:
            await require_one_model(_operator(cluster, None))
        if train:
            await _require_the_standin(_operator(cluster, name))
        layout, verified = await current_layout(cluster, name or ""), True
        blocks = sum(layer.kind == "block" for layer in layout.layers)
        status = await _operator(cluster, name).status(history=0)
        makers = makers_for(status.next_settings)
        if makers < len(MAKERS):
            print(f"The phones have {makers} makers: more could not fill their buckets.", file=sys.stderr)
        phones = Population(population, seed, blocks, shuffled, makers=makers)
        async with AsyncExitStack() as stack:
            source: Source
            if train:
                from layerfold.sim.standin.trainers import Habits, open_source

                source = await stack.enter_async_context(open_source(phones, busy, Habits(wire=wire)))
            else:
                pool = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="layerfold-pool-")))
                write_pool(pool, layout, wire or "float32", seed)
                source = stack.enter_context(open_pool(pool, layers))
            # Two spare phones keep the training processes busy while others upload.
            plan = FleetSettings(
                workers=busy + 2 * train,
                churn=Churn(vanish=vanish),
                model=name or "",
                begun_round=status.round.number if status.round.invited or status.round.counted else 0,
            )
            keys = cluster.load_maker_keys()
            fleet = Fleet(
                cluster.aggregators,
                keys,
                phones,
                source,
                plan,
                cluster.ssl_context(),
                holders={holder.name: Seat(holder.url, holder.keys) for holder in status.holders},
                receipts_of_round=partial(
                    strangers.listed, cluster.aggregators, cluster.ssl_context(), keys, name or ""
                ),
            )
            stack.callback(asyncio.create_task(_narrate(cluster, name)).cancel)
            async for report in await stack.enter_async_context(aclosing(fleet.rounds(rounds))):
                _print(report, as_json)
                verified &= not report.problems
        return verified

    descriptors.raise_limit()
    if not run_stoppably(play()):
        raise typer.Exit(1)
