"""Draws the studies into benchmarks/images."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from benchmarks.study.run import Curve
from layerfold.sim.phones.population import MAKERS

IMAGES = Path(__file__).parents[1] / "images"


@contextmanager
def _panels(name: str) -> Iterator[tuple[Axes, Axes]]:
    figure = Figure(figsize=(11, 4.2), layout="constrained")
    left, right = figure.subplots(1, 2)
    yield left, right
    for axes in (left, right):
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(alpha=0.25)
    figure.savefig(IMAGES / f"learning-{name}.png", dpi=100)


def full_size(curves: Mapping[str, Curve], settled: int) -> None:
    with _panels("full-size") as (left, right):
        for name, curve in curves.items():
            style = {"color": "black", "linewidth": 2.2} if name == "ours" else {}
            left.plot(curve.rounds[1:], curve.overall[1:], label=name, **style)
        left.set(title="The stand-in with 1,024 phones", xlabel="Round", ylabel="Held-out nats a token")
        left.legend(fontsize=8, frameon=False)
        if (ours := curves.get("ours")) and settled in ours.rounds:
            first = ours.rounds.index(settled)
            right.plot(
                ours.rounds[first:], np.subtract(ours.losses[first:], ours.losses[first]), label=MAKERS
            )
            right.legend(fontsize=8, frameon=False, ncols=2)
        right.set(title="Each maker's loss, in ours", xlabel="Round", ylabel=f"Change since round {settled}")


def coverage(traces: Mapping[str, Sequence], tolerance: float) -> None:
    with _panels("steering") as (left, right):
        name, (first, *_) = next(iter(traces.items()))
        rounds = np.arange(len(first.counts)) + 1
        ratios = np.log2(np.divide(first.counts, first.targets)).T
        image = left.pcolormesh(rounds, np.arange(len(ratios)), ratios, cmap="RdBu_r", vmin=-2, vmax=2)
        left.figure.colorbar(image, ax=left, label="log2 of coverage over target")
        left.set(title=f"{name} in round {len(rounds) // 2 + 1}", xlabel="Round", ylabel="Block")
        for name, each in traces.items():
            right.plot(rounds, 100 * np.mean([trace.errors() for trace in each], axis=0), label=name)
        right.axhline(100 * tolerance, color="black", linestyle=":")
        right.set(title="The worst block", xlabel="Round", ylabel="Distance from target (%)", yscale="log")
        right.set_ylim(top=30_000)
        right.legend(fontsize=8, frameon=False, loc="upper left")
