"""Logs the changes that commands write straight to the ledger, which no route sees."""

import logging
from typing import Any

import msgspec

from layerfold.aggregator.state.view import View
from layerfold.protocol import records, tokens
from layerfold.protocol.weights import signing_key
from layerfold.support import config, logs

logger = logging.getLogger(__name__)


def _watched(view: View) -> dict[str, Any]:
    """Nothing secret."""
    keyring = view.secrets.keyring
    return {
        "operators": sorted(view.config.operators),
        "makers": {maker: sorted(keys) for maker, keys in view.config.makers.items()},
        "manifest_key": tokens.public_hex(signing_key(view.secrets)),
        "root_key": keyring and keyring.root_key,
        "keyring_signature": keyring and keyring.signature[:16],
        "seal": view.seal,
        "paused": view.config.paused,
        "loss": msgspec.to_builtins(view.config.loss),
    }


class InForce:
    """A process first logs all of it, since a change may have been made while no aggregator ran."""

    def __init__(self) -> None:
        self._revisions: list[int] = []
        self._last: dict[str, Any] = {}

    def note(self, view: View) -> None:
        revisions = list(map(view.revision_of, (records.CONFIG, records.SECRETS, records.SEAL)))
        if revisions != self._revisions:
            self._revisions, now = revisions, _watched(view)
            if changes := config.differences(self._last, now, "cluster"):
                logs.event(logger, "in_force", changes=changes)
            self._last = now
