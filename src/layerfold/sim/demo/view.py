"""What the demo shows. It reads the same in a terminal and in a log, where only the live bar is missing."""

import time
from collections import Counter
from collections.abc import Sequence
from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, SpinnerColumn, TextColumn, TimeElapsedColumn
from rich.text import Text

from layerfold.local import LocalCluster
from layerfold.models import Checkpoint
from layerfold.operator.score_report import loss_text
from layerfold.operator.tables import table
from layerfold.protocol.messages import LayerOutcome
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.scores import VersionScores
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.demo.story import Check, Story
from layerfold.sim.fleet import RoundReport

_BAR_WIDTH = 40


class View:
    def __init__(self, rounds: int, goal: int) -> None:
        self._rounds, self._goal, self._start = rounds, goal, time.monotonic()
        self._console = Console(highlight=False, markup=False, soft_wrap=True)
        columns = (SpinnerColumn("line"), TextColumn("{task.description}"), BarColumn(), TimeElapsedColumn())
        self._progress = Progress(
            *columns, console=self._console, transient=True, disable=not self._console.is_terminal
        )
        self._task = self._progress.add_task("", total=rounds * goal + 1)

    def __enter__(self) -> Self:
        self._progress.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._progress.stop()

    def doing(self, activity: str) -> None:
        self._progress.update(self._task, description=activity)

    def counted(self, round_number: int, phones: int) -> None:
        self.doing(f"Round {round_number} of {self._rounds}: {phones:2} receipts, goal {self._goal}")
        self._progress.update(self._task, completed=(round_number - 1) * self._goal + min(phones, self._goal))

    def event(self, text: str, style: str = "yellow") -> None:
        self._console.print(
            Text.assemble((f"{time.monotonic() - self._start:4.0f} s  ", "dim"), (text, style))
        )

    def started(self, cluster: LocalCluster, model: Checkpoint, settings: RoundSettings) -> None:
        storage = f"{len(cluster.storage)} storage nodes with etcd"
        if cluster.ledger_kind == "sqlite":
            storage = "one storage node with the embedded ledger (not replicated)"
        size = sum(tensor.size for tensor in model.tensors.values())
        self.event(f"Started {len(cluster.aggregators)} aggregators and {storage}.", "")
        if cluster.holders:
            self.event(f"With {len(cluster.holders)} key holders, servers see only sums of updates.", "")
        self.event(
            f"Loaded a transformer of {len(model.layout.layers) - 1} blocks and {size:,} parameters.", ""
        )
        self.event(
            f"A round takes {settings.goal} phones, and each trains only the layers it can afford.", ""
        )

    def scored(self, evaluation: Evaluation, report: RoundReport | None) -> None:
        line = f"Version {evaluation.version}: held-out loss {evaluation.overall.loss:.3f}"
        if report:
            results = Counter(outcome.result for outcome in report.outcomes)
            line += " (" + ", ".join(f"{count} {result}" for result, count in results.most_common()) + ")"
        self.event(line, "bold")

    def on_phones(self, curves: Sequence[VersionScores], central: Sequence[Evaluation]) -> None:
        """For the maker with the most scores. A few phones give wide error bars."""
        phones = sum(
            (Counter({m: f.phones for m, f in each.makers.items()}) for each in curves), Counter[str]()
        )
        for maker, _ in phones.most_common(1):
            self._console.print(f"\nLoss on the held-out text of {maker}'s own phones", style="bold")
            rows = [
                [
                    each.version,
                    own.phones,
                    loss_text(own.loss),
                    f"{central[each.version].makers[maker].loss:.4f}",
                ]
                for each in curves
                if (own := each.makers.get(maker))
            ]
            self._console.print("\n".join(table(["Version", "Phones", "On the phones", "Central"], rows)))

    def ending(self, story: Story, results: Sequence[Check]) -> None:
        show = self._console.print
        losses = [evaluation.overall.loss for evaluation in story.evaluations]
        show("\nHeld-out loss, in nats a word (bars are scaled to the range)", style="bold")
        for version, loss in enumerate(losses):
            share = (loss - min(losses)) / (max(losses) - min(losses) or 1)
            show(Text.assemble(f"{version:4} {loss:6.3f} ", ("#" * round(2 + share * _BAR_WIDTH), "cyan")))
        records = [report.manifest.round for report in story.reports if report.manifest.round]
        show("\nPhones that trained each layer (a dot: below the quorum, so it carried over)", style="bold")
        most = max(layer.phones for record in records for layer in record.layers)
        names = (*range(len(records[0].layers) - 1), "H")
        show("layer" + "".join(_column(name, most) for name in names), style="dim")
        for version, record in enumerate(records, 1):
            show(Text.assemble(f"{version:4} ", *(_cell(layer, most) for layer in record.layers)))
        show()
        for check in results:
            show(
                Text.assemble(("PASS ", "bold green") if check.passed else ("FAIL ", "bold red"), check.claim)
            )


def _column(value: object, most: int) -> str:
    return str(value).rjust(max(3, 1 + len(str(most))))


def _cell(layer: LayerOutcome, most: int) -> tuple[str, str]:
    if not layer.applied:
        return _column(".", most), "dim"
    heat = layer.toward_quorum / most
    return _column(
        layer.toward_quorum, most
    ), f"black on rgb({round(220 - 190 * heat)},{round(240 - 90 * heat)},255)"
