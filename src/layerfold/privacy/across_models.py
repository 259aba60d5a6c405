"""What several models together can tell of one phone. No I/O. See journal/operating-several-models.md.

A version's account has a part for each model whose rounds went into it. Those rounds are always that model's
first so many, so of two versions' parts for one model the larger covers both. Parts of different models add.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.privacy import accounting, choice, record
from layerfold.protocol import model_ids
from layerfold.protocol.messages import Manifest
from layerfold.protocol.operator import OverallPrivacy
from layerfold.protocol.privacy import DEFAULT_DELTA, Budget, Settlement, shown
from layerfold.protocol.records import MOST_MODELS, Config, Models, Round

Parts = dict[str, float]
"""A model's id -> the rho of its own rounds."""
_ROUNDING = 1e-12


def largest(*accounts: Mapping[str, float]) -> Parts:
    return {model: max(one.get(model, 0.0) for one in accounts) for each in accounts for model in each}


def _rho(manifest: Manifest) -> float:
    return manifest.privacy.rho if manifest.privacy else 0.0


def parts_of(manifest: Manifest, at_least: float = 0.0) -> Parts:
    inherited, whole = manifest.inherited or {}, max(_rho(manifest), at_least)
    own = whole - sum(inherited.values())
    return inherited | {manifest.model or "": own if own > whole * _ROUNDING else 0.0}


def _after_a_round(base: Manifest, budget: Budget | None) -> float:
    """The most that is spent once the round after `base` has let anything out."""
    period = budget and accounting.plan(budget, base.privacy, base.layout, base.version + 1)
    return max(_rho(base), period.rho_before) + accounting.round_rho(period) if period else _rho(base)


def all_of(*budgets: Budget | None) -> float:
    """What a model is taken to have spent if nobody has said how far its lost rounds got."""
    return max((accounting.rho_of(one.epsilon, one.delta) for one in budgets if one), default=0.0)


def declared(opened: Round, config: Config) -> float:
    """What an operator has said was spent, which no manifest states before the next round."""
    budgets = filter(None, (opened.settings.budget, config.settings.budget))
    return max((accounting.rho_before(one, None) for one in budgets), default=0.0)


def at_its_end(base: Manifest, opened: Round, config: Config) -> float:
    """The most that a model can have spent, if it is deleted now."""
    if config.loss and not choice.is_about_choice(config.loss):  # Its lost rounds are not paid for.
        return all_of(config.loss.open_budget, config.loss.next_budget, config.settings.budget)
    return _after_a_round(base, opened.settings.budget if opened.phase == "sealed" else None)


def merged(listed: Models, *others: Models) -> Models:
    """`listed`, with all that the others remember of privacy, holds and keys."""
    every = listed, *others
    signers = sorted((pair for one in every for pair in one.signers.items()), key=lambda pair: pair[1][-1][1])
    return replace(
        listed,
        spent={model: rho for model, rho in largest(*(one.spent for one in every)).items() if rho},
        unprotected=tuple(sorted({name for one in every for name in one.unprotected})),
        holds={name: makers for one in every for name, makers in one.holds.items()},
        signers=dict(signers),  # For each scope, those that reach furthest.
        most_allowed=max(one.most_allowed for one in every),
    )


def account(manifest: Manifest, at_least: float = 0.0) -> Models:
    names = (model_ids.name_of(manifest.model or ""),) if record.unprotected(manifest) else ()
    return Models(spent=parts_of(manifest, at_least), unprotected=names)


def unknown(model: str, at_most: float) -> Models:
    """The account of a model whose manifests are gone."""
    return Models(spent={model: at_most}, unprotected=(model_ids.name_of(model),))


def after_a_loss(listed: Models) -> Models:
    """A ledger that has gone back may have forgotten a wider token."""
    return replace(listed, most_allowed=MOST_MODELS) if listed != Models() else listed


def of_namesakes(listed: Models, name: str) -> Parts:
    """A token that allowed those allows a new model of their name, so that begins with what they spent."""
    return {model: rho for model, rho in listed.spent.items() if model_ids.name_of(model) == name}


def with_namesakes(
    paid: Settlement | None, number: int, known: Manifest, listed: Models
) -> Settlement | None:
    """A model that comes back may have been deleted since, and its name may have gone on spending."""
    own, before = known.model or "", parts_of(known)
    remembered = of_namesakes(listed, model_ids.name_of(own))
    if not (more := {model: rho for model, rho in remembered.items() if rho > before.get(model, 0.0)}):
        return paid
    paid = paid or Settlement(number, _rho(known), known.privacy.delta if known.privacy else DEFAULT_DELTA)
    rho = _rho(known) - before[own] + more.pop(own, 0.0)
    return replace(paid, rho=max(paid.rho, rho), carried=more)


def carrying(manifest: Manifest, parts: Parts, delta: float = DEFAULT_DELTA) -> Manifest:
    """With those in its account. A rise ends its period, which was planned on what was left before."""
    own, spent = manifest.model or "", manifest.privacy
    after = largest(parts_of(manifest), parts)
    if (rho := sum(after.values())) > _rho(manifest) * (1 + _ROUNDING):
        risen = accounting.spending(
            rho, spent.delta if spent else delta, spent.private_since if spent else None
        )
        spent = replace(risen, unprotected=record.unprotected(manifest), salt=spent.salt if spent else "")
    inherited = {model: rho for model, rho in after.items() if model != own}
    return replace(manifest, privacy=spent, inherited=inherited or UNSET)


def adopting(manifest: Manifest, source: Manifest) -> Manifest:
    """With the account that it has once its weights are those of another model's version."""
    after = carrying(manifest, parts_of(source), source.privacy.delta if source.privacy else DEFAULT_DELTA)
    return replace(after, privacy=record.after_adoption(after.privacy, manifest.version, source))


def require_affordable(
    base: Manifest,
    source: Manifest,
    budgets: Iterable[Budget | None],
    without_privacy: bool,
    unspared: Budget | None = None,
) -> None:
    """Invitations have promised phones that the model never spends more than its budget.

    `unspared` is the open round's, if that is paid for although it is not applied.
    """
    rise = _rho(carrying(base, parts_of(source))) - _rho(base)
    rho = _after_a_round(base, unspared) + rise
    for budget in filter(None, budgets):
        if record.unprotected(source) and not without_privacy:
            raise LayerfoldError(
                "those weights had rounds without privacy, and this model has a budget. "
                "To take them all the same, pass --without-privacy"
            )
        if rise and rho > accounting.rho_of(budget.epsilon, budget.delta):
            raise LayerfoldError(
                f"with those weights this model would have spent epsilon "
                f"{shown(accounting.epsilon_of(rho, budget.delta))}, over its budget of {budget.epsilon:g}"
            )


def overall(known: Models, delta: float) -> OverallPrivacy:
    """A token allows a name, and so every model that ever had it."""
    by_name = defaultdict[str, float](float)
    for model, rho in known.spent.items():
        by_name[model_ids.name_of(model)] += rho
    dearest = sorted(by_name.values(), reverse=True)
    return OverallPrivacy(
        epsilon=accounting.epsilon_of(sum(dearest[: known.most_allowed]), delta),
        epsilon_in_all=accounting.epsilon_of(sum(dearest), delta),
        delta=delta,
        most_allowed=known.most_allowed,
        unprotected=known.unprotected,
    )
