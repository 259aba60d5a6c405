"""`layerfold rehearse`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from layerfold.cli import _checkpoint
from layerfold.cli._operator import SetOption, round_settings, show
from layerfold.cli._options import JsonOption
from layerfold.cli._signals import run_stoppably
from layerfold.cli._torch import require_extra
from layerfold.errors import LayerfoldError

if TYPE_CHECKING:
    from layerfold.protocol.settings import RoundSettings

PassagesOption = Annotated[
    int, typer.Option(min=1, max=100_000, help="The most held-out passages to score for each maker.")
]
ScoreEveryOption = Annotated[
    int | None, typer.Option(min=1, help="Score after every so many rounds. Default: a tenth of them.")
]


def register(app: typer.Typer) -> None:
    app.command()(rehearse)


def _named_settings(paths: list[Path], pairs: list[str] | None) -> "dict[str, RoundSettings]":
    from layerfold.privacy import worth
    from layerfold.protocol.settings import RoundSettings, check_reachable
    from layerfold.support.config import convert

    found: dict[str, RoundSettings] = {}
    for path in (*paths,) or (None,):
        name = path.stem if path else "defaults"
        given = round_settings(path, pairs)
        if name in found:
            raise LayerfoldError(f"two settings files are called {name}: rename {path}")
        found[name] = worth.with_delta(convert(given, RoundSettings, str(path or "--set")), given)
        try:
            check_reachable(found[name])
        except LayerfoldError as error:
            raise LayerfoldError(f"{path or '--set'}: {error}") from None
    return found


def rehearse(
    model: Annotated[str, typer.Argument(help="A Hugging Face or PEFT folder, or a hub name.")],
    folder: Annotated[Path, typer.Argument(help="It has each user's text as MAKER/USER.txt.")],
    settings_files: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[SETTINGS]...", help="TOML files of round settings, to try one after another."
        ),
    ] = None,
    pairs: SetOption = None,
    rounds: Annotated[int, typer.Option(min=1, help="How many rounds to play in all.")] = 20,
    phones: Annotated[
        int | None,
        typer.Option(min=1, help="The most phones to play in a round. They stand for the goal. Default: 64."),
    ] = None,
    out: Annotated[
        Path, typer.Option(file_okay=False, help="The folder for the results, and for going on after a stop.")
    ] = Path("rehearsal"),
    afresh: Annotated[
        bool,
        typer.Option("--afresh", help="Begin again, in place of the runs that --out has of these names."),
    ] = False,
    # It trains exactly as a phone does. It is off, since it is slower, and each run checks its shortcuts.
    # Turn it on to confirm a close result. See journal/rehearsals.md.
    exact: Annotated[
        bool, typer.Option("--exact", help="Take none of the [shortcuts](docs/rehearsing.md#shortcuts).")
    ] = False,
    passages: PassagesOption = 32,
    score_every: ScoreEveryOption = None,
    seed: Annotated[
        int, typer.Option(min=0, max=2**63, help="It decides who comes to each round, and the noise.")
    ] = 0,
    workers: Annotated[
        int | None, typer.Option(min=1, help="Training processes. Default: one a core, if the memory allows.")
    ] = None,
    layers: _checkpoint.LayersOption = None,
    head: _checkpoint.HeadOption = None,
    freeze: _checkpoint.FreezeOption = None,
    tie: _checkpoint.TieOption = None,
    as_json: JsonOption = False,
) -> None:
    """Try settings on your own model and text, with no cluster. The servers' own code takes every step.

    It prints the loss and the next-word accuracy by round and by maker, with the days, the epsilon and a
    phone's megabytes, and plots them. Run it again to go on after a stop, or with more --rounds.
    """
    if model in _checkpoint.BUILT_IN:
        raise LayerfoldError(
            f"the built-in {model} has no tokenizer for your text. For a folder, write ./{model}"
        )
    settings = _named_settings(settings_files or [], pairs)
    require_extra("rehearse", "rehearse", "torch", "transformers", "matplotlib")
    from layerfold.sim.rehearsal import progress, report, session, users
    from layerfold.sim.rehearsal.run import Options

    text = users.read(folder)
    checkpoint, told = _checkpoint.opened(model, layers, head, freeze, tie)
    options = Options(
        rounds=rounds, phones=phones, passages=passages, score_every=score_every, seed=seed, is_exact=exact
    )
    with progress.alone_in(out):
        playing = session.rehearse(checkpoint, text, settings, options, out, workers, afresh, told)
        results = run_stoppably(playing, f"stopped. To go on, run it again{' without --afresh' * afresh}")
        written = session.write(results, out)
    show(as_json, results, *report.lines(results), f"Wrote {' and '.join(map(str, written))}.")
    if any(result.has_failed for result in results.values()):
        raise typer.Exit(1)
