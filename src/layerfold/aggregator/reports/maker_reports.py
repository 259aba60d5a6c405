"""Tells a maker why its phones cannot take part, with nothing of other makers. No I/O."""

from layerfold.aggregator.closing.rules import hold
from layerfold.aggregator.masking import drawing
from layerfold.aggregator.reports import diagnosis, mask_reports
from layerfold.aggregator.reports.model_state import Standing
from layerfold.aggregator.state.reads import State
from layerfold.protocol.wording import listed


def of_the_round(state: State, standing: Standing) -> dict[str, str]:
    """Empty only for a model that trains. The words name no server, and no command of the operator's."""
    view, book = state
    if standing.obstacle:
        return {"stalled": "Too few servers work, so the rounds have stopped until the operator mends that."}
    if view.config.paused or view.config.loss:
        return {"paused": "The rounds are paused, so no phone is invited until the operator resumes them."}
    if hold(view, book, None) == "spent":
        return {"budget spent": "The privacy budget is spent, so no phone is invited."}
    if diagnosis.awaited(view, book):
        return {"waiting": "The round waits for its key holders."}
    if standing.needs_an_operator:
        return {"stalled": "The round is unlikely to end until more phones come, or the operator acts."}
    return {}


def of_holders(state: State, maker: str, heard: mask_reports.Heard | None) -> dict[str, str]:
    """For a model with masks."""
    if heard is None:
        return {"key holders slow": "The key holders did not all answer in time, so their state is unknown."}
    config, settings, found = state.view.config, state.book.settings, {}
    consequence = " Under a privacy budget, your phones sit out without it." * bool(settings.budget)
    if seat := config.holders.get(maker):
        if trouble := mask_reports.health_of(maker, seat, heard, settings.masking).trouble:
            found["key holder not ready"] = f"Your key holder is not ready: {trouble}.{consequence}"
    elif consequence:
        found["no key holder"] = f"No key holder has your name.{consequence}"
    if shut := [key for key in config.makers[maker] if key in state.book.scheme.shut_keys]:
        found["phones sit out"] = (
            f"Phones of your keys {listed(shut)} sit out this round, as too few key holders could open "
            "their buckets."
        )
    if rounds := state.book.scheme.rounds_out(maker):
        found["too few phones"] = (
            f"Your phones sit out until round {state.book.number + rounds}, as too few came to fill a bucket."
        )
    if new := [key for key in config.makers[maker] if drawing.lacking(config, heard.greetings, maker, key)]:
        found["key not listed"] = (
            f"Some key holders do not list your keys {listed(new)}. A new key's phones sit out until all do."
        )
    return found
