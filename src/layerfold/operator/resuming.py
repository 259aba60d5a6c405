"""Takes an operator's word on the lost rounds of every model that waits for it, or of one."""

from collections.abc import Callable, Collection, Mapping

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import models, rekey, rescue
from layerfold.privacy import choice, lost_rounds
from layerfold.privacy.lost_rounds import Word
from layerfold.protocol import advice, commands, records
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.privacy import Settlement, Standstill
from layerfold.protocol.reasons import Refusal
from layerfold.storage import every_model, scopes
from layerfold.storage.interfaces import Blobs, Ledger, Snapshot, Transaction

Paid = dict[str, Settlement | None]
"""By each model's name."""
Approve = Callable[[Paid, Mapping[str, str]], None]
"""It gets the prices, and by a model's name whatever only the operator can answer. It may raise."""
_ATTEMPTS = 10
_STANDSTILLS = {
    "unchosen": "waited for a choice of privacy",
    "broken": "has no whole version",
    "paused": "was paused",
}


def _standstill(config: records.Config) -> Standstill:
    why = config.loss.standstill if config.loss else ""
    return "" if why == "unchosen" and (config.settings.budget or not config.is_public) else why


def _has_budget(config: records.Config) -> bool:
    loss = config.loss
    return bool(config.settings.budget or (loss and (loss.open_budget or loss.next_budget)))


def _words(word: Word, configs: dict[str, records.Config]) -> dict[str, Word]:
    """If only some have a budget, `--spent` is for those, and `--without-privacy` for the others."""
    is_mixed = len({bool(config.settings.budget) for config in configs.values()}) > 1
    some_have = any(map(_has_budget, configs.values()))
    return {
        scope: word._replace(
            epsilon=None if some_have and not _has_budget(config) else word.epsilon,
            without_privacy=word.without_privacy and not (is_mixed and config.settings.budget),
        )
        for scope, config in configs.items()
    }


async def _require_no_pause(ledger: Ledger, mark: int, paying: Collection[str]) -> None:
    """Each pause writes the configs that it is about, so a payment's guards cover any later one."""
    for scope in sorted({FIRST_SCOPE, *paying}):
        seen = await scopes.ledger_of(ledger, scope).read(records.COMMANDS)
        stored = seen.decoded(records.COMMANDS, list[commands.Done]) or ()
        done = commands.dated(stored, seen.revision_of(records.COMMANDS))
        commands.require_no_rival(
            mark, [commands.PAUSE if scope in paying else commands.PAUSE_OF_ALL], "resume", done
        )


def _is_waiting(config: records.Config) -> bool:
    return bool(config.loss and not (config.loss.settlement or choice.is_about_choice(config.loss)))


def _choose(word: Word, served: Mapping[str, Snapshot]) -> tuple[dict[str, Word], dict[str, str]]:
    """By scope, the word for each model that waits. And by name, why one is not to be started."""
    configs = {scope: seen.required(records.CONFIG, records.Config) for scope, seen in served.items()}
    waiting = {scope: one for scope, one in configs.items() if _is_waiting(one)}
    paid = {  # as by a run that was cut short
        scope: one
        for scope, one in configs.items()
        if waiting and one.loss and one.loss.settlement and not choice.is_about_choice(one.loss)
    }
    still = {scope: why for scope, one in waiting.items() if len(served) > 1 and (why := _standstill(one))}
    if list(still.values()) == ["paused"] * len(served):  # The whole cluster was, as for a move.
        still = {}
    whys = {scope: _STANDSTILLS[why] for scope, why in still.items()}
    told = {
        its: f"{its} {why}, so it stays paused until `layerfold resume --name {its}`."
        for scope, why in (whys | dict.fromkeys(paid, "was paid for earlier")).items()
        for its in [every_model.name_in(served[scope])]
    }
    waiting = {scope: one for scope, one in waiting.items() if still.get(scope, "paused") == "paused"}
    if told and not waiting:
        raise LayerfoldError(" ".join(told.values()))
    return {scope: own for scope, own in _words(word, waiting | paid).items() if scope in waiting}, told


async def _price(
    ledger: Ledger, blobs: Blobs, served: Mapping[str, Snapshot], words: Mapping[str, Word]
) -> tuple[Paid, dict[str, Transaction]]:
    paid, changes = Paid(), {}
    for scope, own in words.items():
        name = every_model.name_in(served[scope])
        try:
            paid[name], changes[scope] = await rescue.settlement(*scopes.of(ledger, blobs, scope), own)
        except LayerfoldError as error:
            if len(served) == 1 or isinstance(error, Unavailable):
                raise
            said = advice.about(name, str(error))
            raise LayerfoldError(f"nothing was resumed, because of the model {name}. {said}") from None
    return paid, changes


def _questions(served: Mapping[str, Snapshot], words: Mapping[str, Word]) -> dict[str, str]:
    found = {}
    for scope, own in words.items():
        config = served[scope].required(records.CONFIG, records.Config)
        if config.loss and (asked := lost_rounds.question(config.loss, own, config.settings.budget)):
            found[every_model.name_in(served[scope])] = asked
    return found


async def settle(
    ledger: Ledger, blobs: Blobs, word: Word, name: str | None, mark: int, approve: Approve
) -> tuple[Paid, dict[str, str]]:
    """If the word fails for one model, or a pause follows `mark`, or `approve` raises, none changes.

    Many models take a transaction each, so a failure among those names the models that are paid for.
    It also returns, by name, why a model is not to be started without being named.
    """
    named, done = await models.find(ledger, name), Paid()
    words, told = dict[str, Word](), dict[str, str]()
    try:
        for _ in range(_ATTEMPTS):
            every = await every_model.read(ledger, records.ROUND, records.CONFIG, records.SECRETS)
            served = every.having(records.ROUND)
            if not done and name is None:
                words, told = _choose(word, served)
            words = {scope: own for scope, own in words.items() if scope in served}
            if not (done or words):
                words = _words(word, {named: served[named].required(records.CONFIG, records.Config)})
            paid, changes = await _price(ledger, blobs, served, words)
            if rekey.were_replaced(every):
                raise LayerfoldError(rescue.REPLACED_KEY)
            await _require_no_pause(ledger, mark, changes)
            if not done:
                approve(paid, _questions(served, words))
                await _require_no_pause(ledger, mark, changes)  # The question may have taken minutes.
            for part in every_model.parts(every, changes):
                if not await ledger.write(every.as_one(part)):
                    break
                for scope in part:
                    its = every_model.name_in(served[scope])
                    done[its] = paid[its]
                    del words[scope]
            else:
                return done, told
        raise Unavailable("the cluster's settings kept changing: try again")
    except LayerfoldError as error:
        if not done:
            raise
        why = "a later `pause` stands" if isinstance(error, Refusal) else error
        raise LayerfoldError(
            f"the lost rounds of {', '.join(sorted(done))} are paid for, and those models wait only for "
            f"`layerfold resume --name NAME`. Run this again for the others: {why}"
        ) from None
