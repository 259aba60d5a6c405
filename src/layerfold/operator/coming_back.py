"""How a model's config comes back from a backup or an old disk: never less strict than any evidence. No I/O.

A restore, a rescue and the copy of a lost model all go by this: `journal/what-comes-back.md`.
"""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import asdict, replace

from layerfold.privacy import accounting, across_models, choice, record
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Manifest, RoundRecord
from layerfold.protocol.privacy import Budget, BudgetSettings, Loss, Standstill
from layerfold.protocol.records import Config
from layerfold.protocol.settings import RoundSettings

RULES = {
    "the strictest that a backup or a manifest shows": {"settings", "makers", "holders", "declared_rho"},
    "as it was, since it goes with keys that are no newer": {"bound_keys"},
    "set anew": {"paused", "loss", "operators", "release_floor", "kept_through"},
    "as far as its files are left": {"revert", "kit"},
    "as it was, since it acts only after `resume`": {"retention", "privacy_choice", "is_public"},
    "as it was, since it names a round that never comes again": {
        "ended_round",
        "hurried_round",
        "comparison",
    },
}
"""For each field of `Config`. A test fails for a field that has none."""


def paused(config: Config, loss: Loss, number: int, latest: int, operators: Mapping[str, str]) -> Config:
    """It goes on from version `latest`, under `number`."""
    if config.loss and not config.loss.settlement:
        loss = replace(loss, taken_rho=config.loss.taken_rho)
    revert = config.revert and config.revert.up_to(latest)
    return replace(
        config, paused=True, loss=loss, operators=dict(operators), release_floor=number, revert=revert
    )


def standstill(config: Config) -> Standstill:
    """Why it did not train even before the loss."""
    if config.loss and not choice.is_about_choice(config.loss):
        return "" if config.loss.standstill == "broken" else config.loss.standstill
    if choice.is_awaited(config):
        return "unchosen"
    return "paused" if config.paused else "unchosen" if config.privacy_choice == "none" else ""


def broken(loss: Loss) -> Loss:
    """For a model with no whole version. The others need the first's records, so that is never left out."""
    return replace(loss, repeats_numbers=True, is_repeated=True, standstill="broken")


def is_broken(config: Config) -> bool:
    return config.loss is not None and config.loss.standstill == "broken"


def with_account(known: Manifest, budget: Budget | None) -> Manifest:
    """With none, every number that a jump skips would pass for a round without privacy."""
    if known.privacy or not budget:
        return known
    empty = accounting.spending(0.0, budget.delta, None)
    return replace(known, privacy=replace(empty, unprotected=record.unprotected(known)))


def _reachable(settings: RoundSettings, quorum: int) -> RoundSettings:
    quorum, bucket = max(settings.quorum, quorum), settings.masking.least_phones if settings.masking else 0
    return replace(settings, quorum=quorum, goal=max(settings.goal, quorum, bucket))


def with_later(settings: RoundSettings, last: RoundSettings) -> RoundSettings:
    """With the last masks and budget, the size of round that this was judged for, and the higher Q."""
    names = ["privacy", "masks"] + ["goal", "fleet", "simulated_phones"] * bool(last.budget)
    return _reachable(replace(settings, **{name: getattr(last, name) for name in names}), last.quorum)


def with_stricter(settings: RoundSettings, other: RoundSettings) -> RoundSettings:
    """An operator that loosened a safeguard of another model of that name has not done so for this one."""
    budgeted = max(other, settings, key=budget_level)
    masks = max(other, settings, key=mask_level).masks
    return with_later(settings, replace(budgeted, masks=masks, quorum=other.quorum))


def budget_level(settings: RoundSettings) -> float:
    """The higher, the stricter."""
    return 1 / across_models.all_of(settings.budget) if settings.budget else 0.0


def mask_level(settings: RoundSettings) -> float:
    return settings.masking.least_phones if settings.masking else 0


class Shown(NamedTuple):
    """What the disks tell of the last settings. No config is made from them without the declared spending."""

    budget: BudgetSettings | None
    last: RoundRecord | None
    quorum: int
    declared_rho: float

    @classmethod
    def by(cls, manifests: Iterable[Manifest], declared_rho: float) -> "Shown":
        """An `adopt`, a `revert` and a `resume` can end a period under a budget that goes on."""
        ordered = sorted(manifests, key=lambda one: -one.version)
        rounds = [one.round for one in ordered if one.round]
        telling = next((one for one in ordered if tells_the_budget(one)), None)
        period = telling.privacy.period if telling and telling.privacy else None
        # A private round that was too thin states how many phones it lacked in place of Q.
        quorum = next((one.quorum for one in rounds if any(layer.applied for layer in one.layers)), 0)
        budget = BudgetSettings(**asdict(period.budget)) if period else None
        return cls(budget, next(iter(rounds), None), quorum, declared_rho)

    @property
    def had_masks(self) -> bool:
        return bool(self.last and self.last.layers[0].opened is not UNSET)

    def over(self, config: Config) -> Config:
        """Masks whose smallest bucket no manifest states are left for the operator to set."""
        settings = config.settings
        last, masks = self.last, settings.masking
        if self.budget:
            settings = replace(settings, privacy=self.budget)
        if self.budget and last and last.goal:
            settings = replace(settings, goal=last.goal, fleet=last.fleet or settings.fleet)
        if last and (least := last.least_phones) and not (masks and masks.least_phones >= least):
            masks = masks or MaskSettings()
            masks = replace(masks, least_phones=least, most_phones=max(masks.most_phones, 3 * least))
            settings = replace(settings, masks=masks)
        declared_rho = max(self.declared_rho, across_models.declared(None, config))
        return replace(config, settings=_reachable(settings, self.quorum), declared_rho=declared_rho)


def tells_the_budget(manifest: Manifest) -> bool:
    is_trained = manifest.round and manifest.round.phones and manifest.reverted_to is None
    return bool((manifest.privacy and manifest.privacy.period) or (is_trained and not manifest.taken_from))
