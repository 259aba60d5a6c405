"""Rehearses each settings file in turn, and shows how far it has come."""

import asyncio
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import msgspec
from rich.console import Console
from rich.progress import Progress, TimeElapsedColumn

from layerfold.errors import LayerfoldError
from layerfold.models import Checkpoint
from layerfold.operator import fragility
from layerfold.operator.initialise import first_spending
from layerfold.privacy import accounting, worth
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.rehearsal import crew, report
from layerfold.sim.rehearsal.judge import Judge
from layerfold.sim.rehearsal.player import TrainingFailed
from layerfold.sim.rehearsal.progress import Point
from layerfold.sim.rehearsal.run import Options, Run, Watcher, first_version
from layerfold.sim.rehearsal.scale import Scale
from layerfold.sim.rehearsal.shelf import Shelf, Version
from layerfold.sim.rehearsal.users import Folder
from layerfold.sim.workers import Workers
from layerfold.support import drafts, files

_console = Console(stderr=True, markup=False, highlight=False, emoji=False, soft_wrap=True)


def tell(*lines: str) -> None:
    """On standard error. Files' names must not steer the terminal."""
    for line in lines:
        _console.print("".join(c if c.isprintable() else repr(c)[1:-1] for c in line))


def _objections(checkpoint: Checkpoint, settings: Mapping[str, RoundSettings]) -> dict[str, list[str]]:
    """Raises for settings under which no round could be played."""
    spent = first_spending(checkpoint)
    layout = checkpoint.layout
    found = {}
    for name, one in settings.items():
        why = worth.objection(one, spent, layout)
        if one.budget and not accounting.plan(one.budget, spent, layout, 0):
            raise LayerfoldError(f"{name}: {why or 'the model has spent this privacy budget already'}")
        found[name] = [f"Warning: {why}"] if why else []
    return found


async def rehearse(
    checkpoint: Checkpoint,
    folder: Folder,
    settings: Mapping[str, RoundSettings],
    options: Options,
    out: Path,
    processes: int | None,
    afresh: bool,
    told: Sequence[str],
) -> dict[str, report.Result]:
    objections = _objections(checkpoint, settings)
    phones = max(Scale.of(one, folder, options.phones).played.goal for one in settings.values())
    by_maker = ", ".join(f"{maker} {users:,}" for maker, users in folder.makers.items())
    tell(f"{len(folder.users):,} users: {by_maker}.", *folder.notes, *told)
    with drafts.folder(out) as scratch:
        async with crew.started(checkpoint.layout, phones, processes) as workers:
            await asyncio.to_thread(checkpoint.check, max(one.max_layers for one in settings.values()))
            checkpoint, fragile = await asyncio.to_thread(fragility.marked, checkpoint)
            first = Version(shelf := Shelf(scratch), await first_version(checkpoint, shelf), "average")
            runs = {
                name: Run(first, folder, one, options, out / "runs" / name) for name, one in settings.items()
            }
            for run in runs.values():
                run.take_up(afresh)
            judge = await Judge.of(workers, folder, first, options.passages)
            tell(*fragile, *judge.notes, f"Training in {workers.count} processes.")
            results = {}
            for name, run in runs.items():
                notes = objections[name] + run.scale.notes(len(folder.users), options.rounds)
                tell(*(f"{name}: {note}" for note in notes))
                failure = None
                try:
                    await _play(name, run, workers, judge, options.rounds)
                except TrainingFailed as error:  # That is a result too, and the other settings go on.
                    failure = str(error)
                    notes.append(f"The run ended, since {failure}")
                    tell(f"{name}: {notes[-1]}")
                if run.done < options.rounds and not failure:
                    notes.append(f"The budget was spent in round {run.done:,}.")
                results[name] = report.Result.of(run, notes, has_failed=bool(failure))
    return results


async def _play(name: str, run: Run, workers: Workers, judge: Judge, rounds: int) -> None:
    """A terminal gets a bar, and a line for each round that is scored. A log gets a line for every round."""
    if run.done:
        tell(f"{name}: {run.done:,} rounds were played before.")
    columns = *Progress.get_default_columns()[1:], TimeElapsedColumn()
    began_s = time.monotonic()
    with Progress(*columns, console=_console, transient=True, disable=not _console.is_terminal) as bar:
        task = bar.add_task("", total=rounds, completed=run.done)

        def on_round(number: int, point: Point | None) -> None:
            scores = f": {report.in_words(point.overall)}" if point else ""
            if point or not _console.is_terminal:
                took_s = time.monotonic() - began_s
                tell(f"{name}: round {number:,} of {rounds:,}, after {took_s:,.1f} s{scores}")

        watcher = Watcher(
            lambda done: bar.update(task, completed=done), on_round, lambda note: tell(f"{name}: {note}")
        )
        await run.play(workers, judge, watcher)


def write(results: Mapping[str, report.Result], out: Path) -> list[Path]:
    written = {out / "curves.png": report.plot(results), out / "results.json": msgspec.json.encode(results)}
    for path, data in written.items():
        files.write(path, data)
    return list(written)
