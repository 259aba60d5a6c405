"""`layerfold evaluate`: scores versions on held-out text, and records the scores."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from layerfold.cli._operator import OneModel, show
from layerfold.cli._options import ConfigOption, JsonOption, NameOption
from layerfold.cli._torch import require_torch
from layerfold.errors import LayerfoldError
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.scores import Score


def register(app: typer.Typer) -> None:
    app.command()(evaluate)


def _table(evaluation: Evaluation) -> list[str]:
    rows = [*evaluation.makers.items(), ("overall", evaluation.overall)]
    title = f"Version {evaluation.version}, text {evaluation.text}"
    width = max(len(title), *(len(name) for name, _ in rows))
    has_words = any(each.words for _, each in rows)
    heads = ["top 1", "top 3", *["word 1", "word 3"] * has_words]

    def shares(score: Score) -> str:
        return "".join(f" {each:7.1%}" for each in (score.top1, score.top3, *(score.words or ())))

    lines = [f"{name:{width}} {each.loss:8.4f}{shares(each)}" for name, each in rows]
    lines += [
        f"The vocabulary lacks {share:.1%} of {name}'s text, which counts as missed."
        for name, share in evaluation.unknown.items()
    ]
    return [f"{title:{width}} {'loss':>8} " + " ".join(f"{head:>7}" for head in heads), *lines, ""]


def evaluate(
    name: NameOption = None,
    config: ConfigOption = None,
    text: Annotated[
        Path | None,
        typer.Option(
            exists=True,
            file_okay=False,
            help="A folder with MAKER.txt, or MAKER/*.txt, for each maker. The stand-in needs none.",
        ),
    ] = None,
    once: Annotated[bool, typer.Option("--once", help="Score the latest version and stop.")] = False,
    version: Annotated[int | None, typer.Option(min=0, help="Score this version and stop.")] = None,
    sequences: Annotated[
        int, typer.Option(min=1, max=100_000, help="The most to score for each maker, of up to 256 tokens.")
    ] = 64,
    as_json: JsonOption = False,
) -> None:
    """Score each new version on every maker's held-out text. `status` and the dashboard show the scores."""
    require_torch("evaluate")
    from layerfold.client import Client
    from layerfold.operator import settings
    from layerfold.operator.client import OperatorClient, Pins
    from layerfold.operator.evaluator import Evaluator
    from layerfold.support import logs

    cluster, kind = settings.load(config), Evaluator
    if text is None:
        from layerfold.sim.standin.scores import StandInEvaluator

        kind = StandInEvaluator

    name = OneModel(config, name, is_changed=True).id
    # The token must last as long as the process, and never leaves it except to the aggregators.
    token, trust = cluster.operator_token(valid_s=365 * 86_400), cluster.ssl_context()
    operator = OperatorClient(cluster.aggregators, token, trust, model=name)

    async def score(pins: Pins) -> None:
        # The cluster's authority, which is all that it trusts, does not vouch for a CDN.
        async with Client(cluster.aggregators, token, ca=trust, use_cdn=False, **pins) as client:
            evaluator = kind(operator, client, sequences=sequences, text=text)
            if once or version is not None:
                evaluation = await evaluator.evaluate(version)
                show(as_json, evaluation, *_table(evaluation))
            else:
                async for evaluation in evaluator.follow():
                    show(as_json, evaluation, *_table(evaluation))

    async def run() -> None:
        while True:
            pins = await operator.pins()
            try:
                return await score(pins)
            except LayerfoldError:
                if await operator.pins() == pins:  # Otherwise the cluster's keys have been replaced.
                    raise

    logs.configure()
    asyncio.run(run())
