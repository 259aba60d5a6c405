"""No real phone trains before an operator has chosen a useful budget, or none. No I/O.

Only an aggregator knows whether phones on other machines can reach it. So `init` notes whether a choice was
made, and the first such aggregator judges that before it joins.
"""

from msgspec.structs import replace

from layerfold.privacy import lost_rounds, worth
from layerfold.protocol.messages import Manifest
from layerfold.protocol.privacy import UNCHOSEN, Loss
from layerfold.protocol.records import Config, Round
from layerfold.protocol.settings import RoundSettings


def waiting(config: Config) -> Config:
    """Of a public cluster that has to choose."""
    return replace(config, is_public=True, privacy_choice="fresh", paused=True, loss=UNCHOSEN)


def _is_useless(settings: RoundSettings, base: Manifest) -> bool:
    return bool(worth.refusal(settings, base.privacy, base.layout))


def _follows(opened: Round, config: Config, base: Manifest) -> bool:
    return opened.settings.privacy == config.settings.privacy and not _is_useless(opened.settings, base)


def _made(config: Config, opened: Round, base: Manifest) -> Config:
    """A round that opened under other terms ends before anyone is invited to it."""
    config = replace(config, privacy_choice="fresh", paused=True, loss=None)
    if _follows(opened, config, base):
        return config
    loss = None if opened.settings.budget else lost_rounds.chosen(config.settings.budget, opened.number)
    return replace(config, loss=loss, ended_round=opened.number)


def made_public(config: Config, opened: Round, base: Manifest) -> Config:
    """After a loss `resume` asks about privacy anyway."""
    config = replace(config, is_public=True)
    if config.privacy_choice in ("none", "unjudged") and not config.loss:
        if config.privacy_choice == "none" or _is_useless(config.settings, base):
            return waiting(config)
        if not _follows(opened, config, base):
            return _made(config, opened, base)
    return config if config.privacy_choice == "fresh" else replace(config, privacy_choice="settled")


def is_awaited(config: Config) -> bool:
    return config.loss == UNCHOSEN


def is_about_choice(loss: Loss) -> bool:
    """Nothing was lost: the cluster waits for a choice, or for the round that one has ended."""
    return replace(loss, settlement=None) == UNCHOSEN


def after_change(config: Config, opened: Round, base: Manifest, names_privacy: bool) -> Config:
    """`config` has the new settings, and those of a public cluster have been judged."""
    if is_awaited(config) and not (names_privacy or config.settings.budget):
        return config
    if is_about_choice(config.loss) if config.loss else config.privacy_choice == "fresh":
        return _made(config, opened, base)
    is_first = names_privacy and config.privacy_choice == "none"
    return replace(config, privacy_choice="unjudged") if is_first else config


def resumed(config: Config) -> Config:
    choice = "settled" if config.privacy_choice == "fresh" else config.privacy_choice
    return replace(config, paused=False, loss=None, privacy_choice=choice)
