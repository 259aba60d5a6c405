"""Chooses a round's scheme, and reads what it needs. No other file names a kind."""

import copy
import logging
from collections.abc import Mapping
from functools import partial

from msgspec.structs import replace

from layerfold.aggregator.schemes.masked import MaskedScheme, Services
from layerfold.aggregator.schemes.noised import NoisedScheme
from layerfold.aggregator.schemes.plain import PlainScheme
from layerfold.aggregator.schemes.private import PrivateScheme
from layerfold.aggregator.schemes.turn_files import TurnFiles
from layerfold.aggregator.state.scheme import AnyScheme, Start
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError
from layerfold.holder.client import Holders
from layerfold.learning.state import LearningState, decode_state, initial_state
from layerfold.privacy.rounds import NoiseSecrets, PrivateRound
from layerfold.privacy.turns import Entries
from layerfold.protocol.messages import Manifest
from layerfold.protocol.records import Config
from layerfold.protocol.weights import decode_manifest
from layerfold.storage.interfaces import Blobs, Ledger
from layerfold.support.supervisor import words_for
from layerfold.trust.seal import SealKey

logger = logging.getLogger(__name__)


def _only_the_clips(learning: LearningState, base: Manifest) -> LearningState:
    """They are the units of any sums that another release has counted in this round."""
    is_whole = len(learning.median_norms) == len(base.layers)
    kept = LearningState(format=learning.format, median_norms=learning.median_norms)
    return kept if is_whole else initial_state(base.layout)


class Schemes:
    """It holds what outlasts a round."""

    def __init__(self, blobs: Blobs, key: SealKey, ledger: Ledger, holders: Holders) -> None:
        self._blobs, self._key, self._services = blobs, key, Services(holders, ledger, blobs)
        self.turn_files = TurnFiles(blobs)

    async def open(self, view: View) -> AnyScheme:
        settings = view.round.settings
        base = decode_manifest(await self._blobs.get(view.round.base.manifest))
        stored = await self._blobs.get(base.learning.name)
        turns = await self.turn_files.read(base.privacy.turns if settings.budget and base.privacy else ())
        make, learning = partial(self._make, view, turns), initial_state(base.layout)
        try:
            return make(Start(settings, base, learning := decode_state(stored), view.round.format))
        except (MemoryError, LayerfoldError):
            raise
        except Exception as error:  # With no scheme, no aggregator could take the command that gets past it.
            logger.exception("step_failed")
            failure = f"reading the learning state failed with {words_for(error)}"
            return make(Start(settings, base, _only_the_clips(learning, base), view.round.format, failure))

    def sketch(self, view: View, config: Config, base: Manifest) -> AnyScheme:
        """It has the sizes of a round under that config, and is of no other use."""
        (view := copy.copy(view)).config = config
        base = replace(base, privacy=base.privacy and replace(base.privacy, turns=()))
        return self._make(
            view, {}, Start(config.settings, base, initial_state(base.layout), view.round.format)
        )

    def _make(self, view: View, turns: Mapping[str, Entries], start: Start) -> AnyScheme:
        budget, masks = start.settings.budget, start.settings.masking
        if not budget:
            return MaskedScheme(start, masks, view, self._services) if masks else PlainScheme(start)
        private = (
            start,
            PrivateRound(budget, start.base, start.learning, turns, NoiseSecrets.of(view.round)),
            self.turn_files,
        )
        return (
            NoisedScheme(*private, masks, view, self._services)
            if masks
            else PrivateScheme(*private, self._key)
        )
