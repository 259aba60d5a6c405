"""Scores published versions and records the scores. No round ever waits for it."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from layerfold.client import Client, Model
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator.client import OperatorClient
from layerfold.operator.evaluator_text import TextScorer
from layerfold.protocol.operator import Evaluation
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.support import logs

logger = logging.getLogger(__name__)

_POLL_S = 1.0

Scorer = Callable[[Model], Evaluation]


class Evaluator:
    """`text` is a folder of held-out text by maker. For another task, override `scorer_for`."""

    def __init__(
        self, operator: OperatorClient, client: Client, *, sequences: int, text: Path | None = None
    ) -> None:
        self._operator, self._client = operator, client
        self.sequences, self._text = sequences, text
        self._scorer: Scorer | None = None

    async def evaluate(self, version: int | None = None) -> Evaluation:
        """Score one version and record the result. None is the latest."""
        model = await self._client.download(await self._operator.version(version), "average")
        if self._scorer is None:
            makers = list((await self._operator.status()).makers)
            self._scorer = await asyncio.to_thread(self.scorer_for, model, makers)
        evaluation = await asyncio.to_thread(self._scorer, model)
        await self._operator.record_evaluation(evaluation)
        return evaluation

    async def follow(self) -> AsyncIterator[Evaluation]:
        """Score recent versions for ever, newest first, so that falling behind never hides the present."""
        gone: set[int] = set()
        unscored: set[int] = set()
        while True:
            try:
                history = (await self._operator.status()).history
                gone &= {each.version for each in history}
                unscored = {each.version for each in history if each.evaluation is None} - gone
                if unscored:
                    yield await self.evaluate(max(unscored))
                    continue
            except Refusal as refusal:
                if refusal.reason is not Reason.NOT_FOUND or not unscored:
                    raise
                gone.add(max(unscored))  # Retention has deleted its weights.
                unscored.clear()
                continue
            except Unavailable as error:
                logs.event(logger, "evaluator_waiting", cause=str(error))
            await asyncio.sleep(_POLL_S)

    def scorer_for(self, model: Model, makers: list[str]) -> Scorer:
        """Called once, with the first version to score and the cluster's makers."""
        if not self._text:
            raise LayerfoldError("pass --text: a folder with MAKER.txt, or MAKER/*.txt, for each maker")
        return TextScorer(model, self._text, self.sequences, makers)
