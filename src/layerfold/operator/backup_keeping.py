"""Decides which of a folder's backups stay. No I/O. See journal/pruning-backups.md."""

from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

from msgspec import Struct

from layerfold.operator.backup_folder import Index
from layerfold.operator.backup_history import History, Level
from layerfold.privacy import across_models
from layerfold.protocol import channels, model_ids, tokens, weights
from layerfold.protocol.shipping import Shipping

_DAY_S = 86_400
_ROUNDING = 1e-9
_FEWEST_UNASKED = 2


class Keep(Struct, frozen=True):
    """A backup stays if either limit covers it. The newest always does."""

    count: int = 1
    days: float = 0.0


class Held(Struct, frozen=True):
    """One backup of one model."""

    index: Index
    rho: float
    """What its last manifest states as spent."""
    weights: frozenset[int]
    """The versions that it has, of those that any backup shows released or pinned."""


def to_make_room(keep: Keep | None, held: int) -> list[Keep]:
    """What to keep of `held` backups at each try to fit a new one on a full disk.

    An operator's limits hold, with the new one counted. Without any, twice as many go at each try.
    """
    if keep:
        return [Keep(keep.count - 1, keep.days)]
    counts = (max(_FEWEST_UNASKED, held - 2**attempt) for attempt in range(held.bit_length() + 1))
    return [Keep(count) for count in dict.fromkeys(counts)]


def recent(backups: Mapping[Path, Held], keep: Keep, date_s: float) -> set[Path]:
    """`backups` is oldest first, here and below."""
    since_s = date_s - keep.days * _DAY_S
    young = (path for path, one in backups.items() if keep.days and one.index.taken_at >= since_s)
    return {*list(backups)[-max(1, keep.count) :], *young}


def last_copies(whole: Mapping[Path, Mapping[str, bool]], deleted: Collection[str]) -> set[Path]:
    """For each model that nobody has deleted, the newest backup that has it whole, or else has it at all.

    `whole` says, for each backup and the scope of each model in it, whether it has all of that model's files.
    """
    best: dict[str, Path] = {}
    for path, models in whole.items():
        for scope, is_whole in models.items():
            if scope not in deleted and (is_whole or scope not in best or not whole[best[scope]][scope]):
                best[scope] = path
    return set(best.values())


def _facts(backup: Held, keys: Collection[bytes | str]) -> dict[tuple[object, ...], float]:
    """What a restore takes from every backup in the folder, each as a figure of which the highest counts.

    That a key was replaced matters only if it is among the `keys` that a restore could bring back.
    """
    index = backup.index
    accounts = backup.index.accounts
    replaced = [old.ticket_key for old in index.secrets.retired]
    marks = {
        "unprotected": accounts.unprotected,
        "tokenizer": accounts.tokenizers,
        "signers": accounts.signers,
        "hold": [(name, maker) for name, makers in accounts.holds.items() for maker in makers],
        "replaced": {*replaced, index.config.loss and index.config.loss.replaced_key} & {*keys},
    }
    return {
        ("number",): max(index.newness[0], (index.release or Shipping()).number),
        ("rho",): max(backup.rho, across_models.declared(None, index.config)),
        ("declared",): across_models.declared(None, index.config),
        **{("spent", model): rho for model, rho in accounts.spent.items()},
        **{(kind, one): 1 for kind, marked in marks.items() for one in marked},
    }


def _is_more(figure: float, known: float) -> bool:
    return figure > (known if isinstance(figure, int) else known * (1 + _ROUNDING))


def _with_highest(backups: Mapping[Path, Held], kept: Collection[Path]) -> set[Path]:
    found = set(kept)
    known = dict[tuple[object, ...], float]()
    secrets = [one.index.secrets for path, one in backups.items() if path in kept]
    keys = {key for one in secrets for key in (one.ticket_key, tokens.public_hex(weights.signing_key(one)))}
    for path in sorted(reversed(list(backups)), key=lambda path: path not in kept):
        facts = _facts(backups[path], keys)
        if more := {fact: figure for fact, figure in facts.items() if _is_more(figure, known.get(fact, 0))}:
            known |= more
            found.add(path)
    return found


def _with_last_words(history: History, levels: Iterable[Level], kept: Collection[Path]) -> set[Path]:
    """With as many more as it takes to show of each level what all do."""
    found, due = set(kept), [(level, history.shows(level)) for level in levels]
    while True:
        left = history.among(found)
        if not (level := next((one for one, shown in due if left.shows(one) != shown), None)):
            return found
        overruler = history.overruled_by(left.source(level), level)
        found.add(
            overruler if overruler and left.shows(level) > history.shows(level) else history.source(level)
        )


def _if_lost(model: str) -> Level:
    return lambda index: 1 + sum(index.if_lost[model].spent.values()) if model in index.if_lost else 0


def with_evidence(backups: Mapping[Path, Held], history: History, kept: Collection[Path]) -> set[Path]:
    """`kept`, and each other backup without which a restore would come back with other safeguards.

    Later backups know all that earlier ones did, unless a rescue or a restore took the cluster back.
    """
    newest = list(history.backups.values())[-1]
    absent = {model for index in history.backups.values() for model in index.if_lost} - newest.if_lost.keys()
    levels = [_if_lost(model) for model in sorted(absent) if model_ids.scope_of(model) not in newest.deleted]
    return _with_last_words(history, history.safeguards() + levels, _with_highest(backups, kept))


def protected(index: Index) -> set[int]:
    """The versions that are released or pinned, or were released of late."""
    return (index.release or Shipping()).protected() | channels.protected(index.channels)


def with_releases(backups: Mapping[Path, Held], kept: Collection[Path]) -> set[Path]:
    """`kept`, and the last copy of each protected version, until a backup that knew it has let it go."""
    history = History({path: one.index for path, one in backups.items()}, {})  # A restore heeds no pins.
    marks = {id(one.index): protected(one.index) for one in backups.values()}

    def protects(version: int) -> Level:
        return lambda index: version in marks[id(index)]

    found, levels = set(kept), []
    for version in sorted(set[int]().union(*(one.weights for one in backups.values()))):
        if history.shows(level := protects(version)):
            copies = [path for path, one in reversed(list(backups.items())) if version in one.weights]
            found.add(max(copies, key=lambda path: (not backups[path].index.lost_files, path in found)))
            levels.append(level)
    return _with_last_words(history, levels, found) if levels else found
