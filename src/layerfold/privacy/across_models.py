"""What several models together can tell of one phone. No I/O. See journal/operating-several-models.md.

A version's account has a part for each model whose rounds went into it. Those rounds are always that model's
first so many, so of two versions' parts for one model the larger covers both. Parts of different models add.
"""

from collections.abc import Iterable, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.privacy import accounting, choice, lost_rounds, record
from layerfold.protocol import model_ids
from layerfold.protocol.messages import Manifest
from layerfold.protocol.operator import OverallPrivacy
from layerfold.protocol.privacy import DEFAULT_DELTA, Budget, Loss, Settlement, shown
from layerfold.protocol.records import Config, Models, Round

Parts = dict[str, float]
"""A model's id -> the rho of its own rounds."""
_ROUNDING = 1e-12
_TOOK = ".took:"
"""Between a name and another model's id, in `Models.spent`: what a model of that name had inherited.

Release 0.7.0 takes that for the id of an earlier namesake, so it keeps the part and hands it on.
"""


def largest(*accounts: Mapping[str, float]) -> Parts:
    return {model: max(one.get(model, 0.0) for one in accounts) for each in accounts for model in each}


def _by_spender(parts: Mapping[str, float]) -> Parts:
    """Each part under the id of the model whose rounds it is, so that it counts once."""
    return largest(*({key.rpartition(_TOOK)[2]: rho} for key, rho in parts.items()))


def _rho(manifest: Manifest) -> float:
    return manifest.privacy.rho if manifest.privacy else 0.0


def parts_of(manifest: Manifest, at_least: float = 0.0) -> Parts:
    inherited, whole = manifest.inherited or {}, max(_rho(manifest), at_least)
    own = whole - sum(inherited.values())
    return inherited | {manifest.model or "": own if own > whole * _ROUNDING else 0.0}


def _after_a_round(base: Manifest, budget: Budget | None, declared_rho: float) -> float:
    """The most that is spent once the round after `base` has let anything out."""
    before = max(_rho(base), declared_rho)
    period = budget and accounting.plan(budget, base.privacy, base.layout, base.version + 1)
    return max(before, period.rho_before) + accounting.round_rho(period) if period else before


def all_of(*budgets: Budget | None) -> float:
    """What a model is taken to have spent if nobody has said how far its lost rounds got."""
    return max((accounting.rho_of(one.epsilon, one.delta) for one in budgets if one), default=0.0)


def declared(opened: Round | None, config: Config) -> float:
    """The most that an operator has ever said was spent. The next version states it."""
    budgets = filter(None, (opened.settings.budget if opened else None, config.settings.budget))
    return max([config.declared_rho, *(accounting.rho_before(one, None) for one in budgets)])


def standing(manifest: Manifest, opened: Round | None, config: Config, round_rho: float = 0.0) -> Manifest:
    """A version of that model, with its account as it now stands: whatever reads or carries it uses this.

    `round_rho` is the cost of the round that is publishing it, which no declaration can have included.
    """
    if (rho := declared(opened, config) + round_rho) <= _rho(manifest):
        return manifest
    if spent := manifest.privacy:  # It keeps its period, from which a rescue learns of the budget.
        risen = replace(spent, rho=rho, epsilon=accounting.epsilon_of(rho, spent.delta))
        return replace(manifest, privacy=risen)
    budget = config.settings.budget
    return carrying(manifest, parts_of(manifest, rho), budget.delta if budget else DEFAULT_DELTA)


def overruns(base: Manifest, opened: Round, config: Config, within_own: bool = False) -> bool:
    """So much has been declared since the round opened that it does not fit the budget that is now set.

    With `within_own` it must fit its own too, as one that ended empty must: no raise is spent on nothing.
    """
    budget, rho = opened.settings.budget, declared(opened, config)
    if not budget or rho <= accounting.rho_before(budget, base.privacy) * (1 + _ROUNDING):
        return False
    after = _after_a_round(base, budget, rho)
    return after > all_of(config.settings.budget or budget) or (within_own and after > all_of(budget))


def unpaid(config: Config, number: int) -> Loss | None:
    """In round `number`. A loss stays in the config until `resume`, even once a version records its cost."""
    loss = config.loss
    return None if loss and loss.settlement and loss.settlement.round < number else loss


def at_its_end(base: Manifest, opened: Round, config: Config) -> float:
    """The most that a model can have spent, if it is deleted now."""
    if (loss := unpaid(config, opened.number)) and not choice.is_about_choice(loss):
        return all_of(loss.open_budget, loss.next_budget, config.settings.budget) + loss.taken_rho
    return _after_a_round(
        base, opened.settings.budget if opened.phase == "sealed" else None, declared(opened, config)
    )


def merged(listed: Models, *others: Models) -> Models:
    """`listed`, with all that the others remember of privacy, holds, tokenizers and keys."""
    every = listed, *others
    signers = sorted((pair for one in every for pair in one.signers.items()), key=lambda pair: pair[1][-1][1])
    return replace(
        listed,
        spent={model: rho for model, rho in largest(*(one.spent for one in every)).items() if rho},
        unprotected=tuple(sorted({name for one in every for name in one.unprotected})),
        holds={name: makers for one in every for name, makers in one.holds.items()},
        tokenizers={name: its for one in every for name, its in one.tokenizers.items()},
        signers=dict(signers),  # For each scope, those that reach furthest.
    )


def account(manifest: Manifest, at_least: float = 0.0) -> Models:
    names = (model_ids.name_of(manifest.model or ""),) if record.unprotected(manifest) else ()
    return Models(spent=parts_of(manifest, at_least), unprotected=names)


def last_account(manifest: Manifest, at_least: float = 0.0) -> Models:
    """Of a model that is leaving the list. Its name keeps the cost of all that went into its weights."""
    known, name = account(manifest, at_least), model_ids.name_of(manifest.model or "")
    inherited = _by_spender(manifest.inherited or {}).items()
    took = {name + _TOOK + model: rho for model, rho in inherited if model_ids.name_of(model) != name}
    return replace(known, spent=known.spent | took)


def unknown(model: str, at_most: float) -> Models:
    """The account of a model whose manifests are gone."""
    return Models(spent={model: at_most}, unprotected=(model_ids.name_of(model),))


def known_here(listed: Models, parts: Mapping[str, float]) -> Parts:
    """Those of an export's parts that this cluster's models spent. A first model's id is not unique."""
    scopes = {*listed.scopes.values(), *listed.deleted, *listed.lost}
    return {model: rho for model, rho in parts.items() if model_ids.scope_of(model) in scopes}


def of_namesakes(listed: Models, name: str) -> Parts:
    """A token that allowed those allows a new model of their name, so that begins with all their costs."""
    return _by_spender({key: rho for key, rho in listed.spent.items() if model_ids.name_of(key) == name})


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
    declared_rho: float = 0.0,
) -> None:
    """Invitations have promised phones that the model never spends more than its budget.

    `unspared` is the open round's, if that is paid for although it is not applied.
    """
    before = parts_of(base, declared_rho)
    rise = sum(
        max(0.0, rho * (1 - _ROUNDING) - before.get(model, 0.0)) for model, rho in parts_of(source).items()
    )
    rho = _after_a_round(base, unspared, declared_rho) + rise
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


def require_paid(config: Config, number: int) -> None:
    """Before round `number` takes in another model's cost, which the price of lost rounds would leave out."""
    if (loss := unpaid(config, number)) and not choice.is_about_choice(loss):
        raise LayerfoldError(f"not adopted. {lost_rounds.advice_in(config, loss)}")


def overall(known: Models, delta: float) -> OverallPrivacy:
    """No cluster knows which tokens a phone has had, so it may have taken part in every model."""
    epsilon = accounting.epsilon_of(sum(_by_spender(known.spent).values()), delta)
    return OverallPrivacy(epsilon=epsilon, epsilon_in_all=epsilon, delta=delta, unprotected=known.unprotected)
