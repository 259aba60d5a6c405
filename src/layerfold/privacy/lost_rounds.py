"""The account after a restore or a rescue, when rounds may have run that the ledger does not know of.

No record can say what came after it. So the cluster trains no more until an operator says how far the lost
rounds got, and it then pays the most that those can have cost. `journal/privacy-after-a-loss.md` says why.
"""

from typing import NamedTuple

from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.privacy import accounting
from layerfold.protocol import numbering
from layerfold.protocol.messages import Manifest
from layerfold.protocol.privacy import DEFAULT_DELTA, UNCHOSEN, Budget, Loss, Runs, Settlement, Spending
from layerfold.protocol.records import Config

_ROUNDED_UP = 1 + 1e-12
"""A rho that has been to an epsilon and back can lose its last bit."""
BROKEN = (
    "This model has no whole version, so it cannot train. "
    "`layerfold init --from OTHER:VERSION --name ITS_NAME` gives it weights again. "
    "Unless it is the first model, delete it before that."
)


class Word(NamedTuple):
    """What an operator says of the lost rounds."""

    last_version: int | None = None
    """None above it was published, and nobody had changed the privacy settings."""
    epsilon: float | None = None
    """Or the most that the cluster had spent."""
    without_privacy: bool = False
    without_masks: bool = False
    knows_holders: bool = False
    """The operator's own settings list key holders, which the ledger may have forgotten."""


def _is_enough_to_count_rounds(loss: Loss, budget: Budget | None) -> bool:
    return bool(loss.open_budget or loss.next_budget) and budget == loss.next_budget and not loss.is_repeated


def advice_in(config: Config, loss: Loss) -> str:
    return advice(loss, config.settings.budget, may_have_lost_masks(config, loss))


def may_have_lost_masks(config: Config, loss: Loss, knows_holders: bool = False) -> bool:
    could_mask = bool(config.holders or loss.had_masks or knows_holders)
    return could_mask and not config.settings.masking and loss != UNCHOSEN


def advice(loss: Loss, budget: Budget | None, doubts_masks: bool = False) -> str:
    """`budget` is that of the next round."""
    if loss.settlement:
        return f"`layerfold resume` starts the rounds once version {loss.settlement.round} is published."
    if loss.standstill == "broken":
        return BROKEN
    if loss == UNCHOSEN:
        return (
            "Training has NOT begun, because versions can reveal what people typed and nobody has chosen a "
            "useful privacy budget. Run `layerfold settings --set privacy.epsilon=3.69 --set fleet=PHONES`, "
            "or `layerfold settings --set privacy=off`, and then `layerfold resume`."
        )
    begun = f"Rounds after version {loss.version} may have been lost, and with them some privacy budget."
    bare = " --without-masks" * doubts_masks
    if doubts_masks:
        begun += " If masks had been switched on, first run `layerfold settings --set masks.bits=12`."
    off = bare if budget else f" --without-privacy{bare}"
    last = " --last-version N" if holds_the_round(loss) else ""
    by_epsilon = f"`layerfold resume{last} --spent EPSILON{off}`, with the most that it can have spent"
    known = min(loss.version, loss.sure_version)
    if _is_enough_to_count_rounds(loss, budget):
        return (
            f"{begun} Run `layerfold resume --last-version N{off}`, with the highest version that was ever "
            f"published. If the privacy settings were changed after {known}, or there was an `adopt`, "
            f"run {by_epsilon}."
        )
    if last:
        begun += " N is the highest version that was ever published, so that no number is used twice."
    if budget or loss.open_budget or loss.next_budget:
        return f"{begun} Run {by_epsilon}."
    return (
        f"{begun} If a budget was set after version {known}, set it again with `layerfold settings`, and run "
        f"`layerfold resume{last} --spent EPSILON{bare}`. "
        f"If none was, run `layerfold resume{last}{off}`."
    ) + " If masks had been switched on, first see that `layerfold settings` has them." * (not doubts_masks)


def question(loss: Loss, word: Word, budget: Budget | None) -> str:
    """What to ask before versions that nobody has are paid for by their count. Empty if none are.

    An `adopt` among them brought a cost and began a period, and it may have left no trace at all.
    """
    is_counted = word.epsilon is None and _is_enough_to_count_rounds(loss, budget)
    if not (is_counted and (word.last_version or 0) > loss.version):
        return ""
    return (
        f"That is too little if there was an `adopt` or a change of privacy settings after version "
        f"{loss.version}, and nothing that is left can show one. If there was, or if a higher epsilon was "
        "ever shown, add --spent EPSILON."
    )


def holds_the_round(loss: Loss | None) -> bool:
    """A rescued ledger may have forgotten anything, so nothing is counted or published on its word alone."""
    return bool(loss and (loss.is_rescue or loss.repeats_numbers) and not loss.settlement)


def require_that_round_may_end(loss: Loss | None, budget: Budget | None) -> None:
    if loss and holds_the_round(loss):
        raise LayerfoldError(advice(loss, budget))


def chosen(budget: Budget | None, number: int) -> Loss | None:
    """What is left of `UNCHOSEN`. Round `number` opened with no budget, so with one it must end empty."""
    return replace(UNCHOSEN, settlement=Settlement(number, 0.0, budget.delta)) if budget else None


def _rho(spent: Spending | None) -> float:
    return spent.rho if spent else 0.0


def _after(spent: Spending | None, budget: Budget | None, count: int, known: Manifest) -> Spending | None:
    if budget is None:
        return accounting.after_plain_round(spent)
    if (period := accounting.plan(budget, spent, known.layout, known.version + 1)) is None:
        return spent
    done = min(budget.rounds, count + (spent.rounds if spent and spent.period == period else 0))
    spent = accounting.spending(accounting.spent_rho(period, done), budget.delta, None)
    return replace(spent, period=period, rounds=done)


def _after_rounds(known: Manifest, loss: Loss, rounds: int, declared_rho: float) -> float:
    """An open round that was withheld leaves more for the next budget to plan with, and perhaps to spend."""
    ways = [_after(known.privacy, loss.open_budget, count, known) for count in (0, 1)]
    planned_on = (
        accounting.rho_before(loss.open_budget, known.privacy) if loss.open_budget else _rho(known.privacy)
    )
    if (unstated := declared_rho - planned_on) > planned_on * (_ROUNDED_UP - 1):  # The first close added it.
        ways = [accounting.spending(_rho(spent) + unstated, DEFAULT_DELTA, None) for spent in ways]
    if rounds > 1:
        ways = [_after(spent, loss.next_budget, rounds - 1, known) for spent in ways]
    return max(map(_rho, ways))


def _dearest_round(known: Manifest, budgets: list[Budget]) -> float:
    periods = (accounting.plan(budget, known.privacy, known.layout, 0) for budget in budgets)
    return max((accounting.round_rho(period) for period in periods if period), default=0.0)


def _plain_rounds(loss: Loss, last: int) -> Runs:
    """Those of the lost rounds up to `last` that had no budget, if nobody changed the settings."""
    first = loss.version + 1
    runs = [(first, min(first, last))] * (not loss.open_budget) + [(first + 1, last)] * (not loss.next_budget)
    return tuple(runs)


def _last_version(loss: Loss, word: Word, budget: Budget | None) -> int | None:
    if word.last_version is None:
        if holds_the_round(loss):
            raise LayerfoldError(advice(loss, budget))
        return None
    # What a rescue found beyond the ledger's own last version may have been stored and never published.
    if word.last_version < loss.sure_version:
        raise LayerfoldError(f"version {loss.sure_version} is known to have been published")
    return max(word.last_version, loss.version)


def settle(
    loss: Loss,
    known: Manifest,
    word: Word,
    number: int,
    opened: Budget | None,
    budget: Budget | None,
    declared_rho: float = 0.0,
) -> Settlement | None:
    """None if there is nothing to record.

    `known` is the manifest that `loss` names. Round `number` is open under `opened`, and `budget` is next.
    """
    if budget and word.without_privacy:
        raise LayerfoldError("the settings have a budget. To drop it, first set privacy=off")
    budgets = [each for each in (budget, opened, loss.next_budget, loss.open_budget) if each]
    delta = budgets[0].delta if budgets else known.privacy.delta if known.privacy else DEFAULT_DELTA
    rho = before = known.privacy.rho if known.privacy else 0.0
    if not (budget or word.without_privacy):
        raise LayerfoldError(advice(loss, budget))
    last = _last_version(loss, word, budget)
    in_doubt: Runs = ((loss.version + 1, known.version - 1 if last is None else last),)
    # The round that was open at the end counts too, since its noised layers may have reached a disk.
    if word.epsilon is not None:
        # It may have been shown at any of these deltas, and means the most at the largest.
        said = accounting.rho_of(word.epsilon, max((each.delta for each in budgets), default=delta))
        rho = max(max(said * _ROUNDED_UP, declared_rho) + loss.taken_rho, before) + _dearest_round(
            known, budgets
        )
    elif last is not None and (budgets or before) and numbering.may_have_jumped(loss.version, last):
        raise LayerfoldError(
            f"the numbers from {loss.version} to {last} may have jumped in another restore or rescue, "
            "so they do not tell what the lost rounds cost: add --spent EPSILON, with the most that the "
            "cluster can have spent"
        )
    elif last is not None and _is_enough_to_count_rounds(loss, budget):
        rho, in_doubt = (
            _after_rounds(known, loss, last - loss.version + 1, declared_rho),
            _plain_rounds(loss, last),
        )
    elif budgets:
        raise LayerfoldError(advice(loss, budget))
    in_doubt = tuple((first, end) for first, end in in_doubt if first <= end)
    if budgets or rho > before or (known.privacy and in_doubt):
        return Settlement(number, rho, delta, in_doubt=in_doubt)
    return None


def paid_with(loss: Loss | None, base: Manifest) -> Settlement | None:
    """The settlement that the version after `base` records."""
    return paid if loss and (paid := loss.settlement) and paid.round == base.version + 1 else None


def settled(spent: Spending | None, paid: Settlement, base: Manifest) -> Spending:
    """A settlement ends the period, whose turns are no longer all known."""
    rho = max(paid.rho, base.privacy.rho if base.privacy else 0.0)
    since = spent.private_since if spent else None
    return replace(accounting.spending(rho, paid.delta, since), salt=paid.salt)
