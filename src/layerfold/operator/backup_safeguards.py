"""The part of a backup's index whose shape never changes, so that an earlier release can heed it. No I/O.

It is itself an index of release 0.7.0, with only the fields below, and so that release reads it too.
Never add to it or take from it. See journal/whose-word-counts.md.
"""

from typing import Any

FORMAT = 7
NO_FILES = ["this-file-has-only-safeguards-so-name-another-backup"]
"""In place of its files, so that no release can restore it."""

_Shape = dict[str, Any]
"""The fields to keep, each with a shape of its own or else whole. A `*` stands for every key."""


def _fields(whole: str, **shaped: _Shape) -> _Shape:
    return dict.fromkeys(whole.split()) | shaped


_BUDGET = _fields("epsilon delta rounds turns layers scores_share spent_at_least")
_SETTINGS = _fields(
    "goal quorum fleet simulated_phones", privacy=_BUDGET, masks=_fields("bits least_phones most_phones")
)
_ACCOUNTS = _fields("spent inherited unprotected holds signers tokenizers")
_SHAPE = _fields(
    "taken_at sequence service_age_s verdicts deleted left_out lost_files",
    config=_fields(
        "paused release_floor makers privacy_choice is_public declared_rho",
        settings=_SETTINGS,
        holders={"*": _fields("url keys")},
        loss=_fields(
            "version manifest settings_version replaced_key standstill",
            open_budget=_BUDGET,
            next_budget=_BUDGET,
        ),
    ),
    secrets=_fields("ticket_key manifest_key retired lost_rounds"),
    release=_fields("number"),
    versions=_fields("published_at", ref=_fields("version manifest signature model")),
    open_settings=_SETTINGS,
    models={"*": _fields("scope index")},
    channels={"*": _fields("is_held", own=_fields("number"))},
    accounts=_ACCOUNTS,
    if_lost={"*": _ACCOUNTS},
)


def _only(value: Any, shape: _Shape | None) -> Any:
    if shape and isinstance(value, list):
        return [_only(one, shape) for one in value]
    if shape and isinstance(value, dict):
        kept = value.keys() if "*" in shape else [key for key in value if key in shape]
        return {key: _only(value[key], shape.get("*") or shape[key]) for key in kept}
    return value


def of(index: dict[str, Any]) -> dict[str, Any]:
    """`index` is in JSON's own types, and has only its latest version."""
    return {
        "format": 3,
        "ledger_format": FORMAT,
        **_only(index, _SHAPE),
        "evaluations": [],
        "files": NO_FILES,
    }
