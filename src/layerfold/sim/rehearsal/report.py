"""What a rehearsal prints and plots."""

import io
from collections.abc import Mapping, Sequence

from msgspec import Struct

from layerfold.masks import arithmetic
from layerfold.operator.tables import table
from layerfold.protocol.privacy import shown
from layerfold.protocol.scores import Score
from layerfold.sim.rehearsal.progress import Point
from layerfold.sim.rehearsal.run import Run
from layerfold.sim.rehearsal.users import named

_MB = 1e6
_HEADS = "Loss", "Word 1", "Word 3"


class Result(Struct, frozen=True, kw_only=True):
    """Of one settings file."""

    points: list[Point]
    played_phones: int
    real_phones: int
    first_download_mb: float
    """With the frozen tensors, which a phone fetches once."""
    download_mb: float
    """In each later turn: every layer that training may have changed."""
    upload_mb: float
    """The mean of a turn's. Under masks it is the least that the layers' codes would take."""
    notes: list[str]
    has_failed: bool
    """A phone could not train, as when the weights diverge. The notes say why."""

    @classmethod
    def of(cls, run: Run, notes: Sequence[str], has_failed: bool = False) -> "Result":
        progress, settings = run.progress, run.settings
        manifest = progress.version
        period = progress.version.privacy and progress.version.privacy.period
        layers = [file.size_bytes for file in manifest.layer_files(settings.recipe.known_precision)]
        once = sum(file.size_bytes for file in (manifest.frozen, *manifest.assets.values()) if file)
        upload_bytes = float(progress.upload_bytes)
        if masks := settings.masking:
            sizes = (arithmetic.padded(layer.size) for layer in manifest.layout.layers)
            upload_bytes = sum(map(int.__mul__, sizes, progress.by_layer)) * masks.bits / 8
        notes = [*notes]
        if progress.silent:
            notes.append(f"These users have too little text to train on: {named(progress.silent)}")
        if idle := [
            one.name
            for one, own in zip(manifest.layout.layers, manifest.layers, strict=True)
            if not own.steps
        ]:
            notes.append(f"These layers never changed: {named(idle)}")
        return cls(
            points=progress.points,
            played_phones=run.scale.played.goal,
            real_phones=run.scale.real_phones,
            first_download_mb=(once + sum(layers)) / _MB,
            download_mb=sum(layers[period.first_layer if period else 0 :]) / _MB,
            upload_mb=upload_bytes / max(1, progress.uploads) / _MB,
            notes=notes,
            has_failed=has_failed,
        )


def _cells(score: Score) -> list[str]:
    return [f"{score.loss:.4f}", *([f"{share:.1%}" for share in score.words or ()] or ["-", "-"])]


def _epsilon(point: Point) -> str:
    return "off" if point.epsilon is None else shown(point.epsilon)


def in_words(score: Score) -> str:
    return ", ".join(f"{head.lower()} {cell}" for head, cell in zip(_HEADS, _cells(score), strict=True))


def by_maker(points: Sequence[Point]) -> list[str]:
    """Each maker's figures at the first point and at the last."""
    first = points[0]
    last = points[-1]
    rows = (
        [maker, *(f"{a} -> {b}" for a, b in zip(_cells(first.makers[maker]), _cells(score), strict=True))]
        for maker, score in last.makers.items()
    )
    return table(["Maker", *_HEADS], rows)


def lines(results: Mapping[str, Result]) -> list[str]:
    found = []
    for name, result in results.items():
        rows = ([one.round, f"{one.days:.2f}", _epsilon(one), *_cells(one.overall)] for one in result.points)
        by_round = table(["Round", "Days", "Epsilon", *_HEADS], rows)
        found += ["", f"== {name} ==", *by_round, "", *by_maker(result.points), *[""] * bool(result.notes)]
        found += result.notes
    summary = (
        [
            name + " (failed)" * result.has_failed,
            last.round,
            f"{last.days:.2f}",
            _epsilon(last),
            *_cells(last.overall),
            *(f"{mb:.1f}" for mb in (result.first_download_mb, result.download_mb, result.upload_mb)),
        ]
        for name, result in results.items()
        for last in result.points[-1:]
    )
    heads = ["Settings", "Rounds", "Days", "Epsilon", *_HEADS, "First MB down", "MB down", "MB up"]
    return [*found, "", *table(heads, summary), ""]


def plot(results: Mapping[str, Result]) -> bytes:
    """A PNG, with a column for all users and one for each maker, and a line for each settings file."""
    from matplotlib.figure import Figure
    from matplotlib.ticker import MaxNLocator

    makers = list(next(iter(results.values())).points[0].makers)
    figure = Figure(figsize=(3.4 * (1 + len(makers)), 7.5), layout="constrained")
    grid = figure.subplots(len(_HEADS), 1 + len(makers), sharex=True, squeeze=False)
    labels = "Loss, nats a token", "Next word is first, %", "Next word is among three, %"
    for column, maker in zip(grid.T, [None, *makers], strict=True):
        column[0].set_title(maker or "All users")
        column[-1].set_xlabel("Round")
        column[-1].xaxis.set_major_locator(MaxNLocator(integer=True))
        for name, result in results.items():
            scores = [point.makers[maker] if maker else point.overall for point in result.points]
            rows = ((one.loss, *(100 * share for share in one.words or ())) for one in scores)
            for axes, values in zip(column, zip(*rows, strict=False), strict=False):
                axes.plot([point.round for point in result.points], values, ".-", label=name)
                axes.grid(alpha=0.3)
    for axes, label in zip(grid[:, 0], labels, strict=True):
        axes.set_ylabel(label)
    for text in grid[0, 0].legend(grid[0, 0].get_lines(), list(results)).get_texts():
        text.set_parse_math(False)
    figure.savefig(image := io.BytesIO(), format="png", dpi=100)
    return image.getvalue()
