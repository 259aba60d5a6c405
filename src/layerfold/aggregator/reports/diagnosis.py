"""Says in words why a round is not published yet, and what an operator should look at."""

import math
from collections.abc import Sequence

from layerfold.aggregator.admission import limits
from layerfold.aggregator.closing import actions
from layerfold.aggregator.closing.rules import unflushed
from layerfold.aggregator.state.book import Book
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.view import View
from layerfold.privacy import lost_rounds
from layerfold.protocol.operator import VersionSummary
from layerfold.protocol.privacy import BUDGET_IS_SPENT
from layerfold.protocol.scores import OVERDUE_COMPARISON_S
from layerfold.protocol.wording import listed

STARVED_ROUNDS = 3
_NO_MAKER = "No maker has a key, so no phone can check in. Admit one with `layerfold makers add MAKER KEY`."


def _lost_blobs(view: View, book: Book) -> list[str]:
    beats = () if view.is_ended else view.beats.values()
    return [beat.lost_blob for beat in beats if beat.lost_blob and beat.round == book.number]


def _failed_steps(view: View, book: Book) -> list[str]:
    beats = () if view.is_ended else view.beats.values()
    return [beat.failed_step for beat in beats if beat.failed_step and beat.round == book.number]


def awaited(view: View, book: Book) -> list[str]:
    return [beat.awaits for beat in view.beats.values() if beat.awaits and beat.round == book.number]


def _is_refilling(view: View, book: Book) -> bool:
    return any(beat.refills_holders and beat.round == book.number for beat in view.beats.values())


def _next_action(view: View, book: Book, invited: int, now_s: float) -> actions.Action:
    state = State(view, book)
    return actions.next_action(state, actions.Known.as_told(state, invited, now_s))


def lacks_quorum(view: View, book: Book, now_s: float) -> bool:
    action = _next_action(view, book, 0, now_s)
    return isinstance(action, actions.Wait) and action.reason in ("thin", "any_quorum")


def is_stalled(view: View, book: Book, now_s: float) -> bool:
    action = _next_action(view, book, 0, now_s)
    held = action.reason if isinstance(action, actions.Wait) else None
    lacks_phones = held == "phones" or isinstance(action, actions.Prepare)
    if view.config.loss or (lacks_phones and not view.config.makers):
        return True
    return held in ("spent", "thin", "any_quorum") or bool(
        _lost_blobs(view, book) or _failed_steps(view, book) or awaited(view, book)
    )


def waiting_for(view: View, book: Book, invited: int, now_s: float) -> str:
    """The close's own reason, unless an aggregator has reported that it cannot do what the close asks."""
    if view.leader is None:
        return "No aggregator leads. One takes over within seconds."
    action = _next_action(view, book, invited, now_s)
    if action != actions.Wait("rescued") and (impasse := _impasse(view, book)):
        return impasse
    match action:
        case actions.Wait():
            return _words_for(action, view, book, invited, now_s)
        case actions.Prepare() if not view.config.makers:
            return _NO_MAKER
        case actions.Prepare():
            return "Waiting for the key holders to take part in this round, before phones are invited."
        case actions.NoteReady():
            wait = actions.Wait("comparisons", left_s=OVERDUE_COMPARISON_S)
            return _words_for(wait, view, book, invited, now_s)
        case actions.Move(label="close"):
            return "The round is about to close."
        case actions.Move(label="reopen"):
            return (
                "The round is about to open again, since its last updates would be dropped if it closed now."
            )
        case actions.Move():
            return "The round is closing: its last updates are saved, and it is about to be sealed."
        case actions.Finish() if _is_refilling(view, book):
            return (
                "The round is sealed, and key holders are being sent the envelopes that they lack. "
                "Leave them running."
            )
        case actions.Finish():
            return "The round is sealed, and its layers are being reduced and stored."


def _impasse(view: View, book: Book) -> str | None:
    if lost := _lost_blobs(view, book):
        return (
            f"The round cannot finish, because {lost[0]}. Bring back a disk that has it, or give up those "
            "updates with `layerfold end-round`."
        )
    if failed := _failed_steps(view, book):
        return (
            f"The round cannot finish, because {failed[0]}. Publish it without that with "
            "`layerfold end-round`, or go back to older weights with `layerfold revert VERSION`."
        )
    if whom := awaited(view, book):
        if view.round.phase == "open":
            return f"The round can invite no phone: {whom[0]}. New settings need `layerfold end-round`."
        return f"The round is sealed, and waits: {whom[0]}."
    return None


def _words_for(wait: actions.Wait, view: View, book: Book, invited: int, now_s: float) -> str:
    settings = book.settings
    layers = book.base.layout.layers
    match wait.reason:
        case "rescued":
            assert view.config.loss
            return lost_rounds.advice_in(view.config, view.config.loss)
        case "paused" if view.config.loss:
            return lost_rounds.advice_in(view.config, view.config.loss)
        case "paused":
            return "An operator paused the rounds. `layerfold resume` starts them again."
        case "spent":
            return (
                BUDGET_IS_SPENT
                + f" `layerfold end-round` gives up the round's {book.counted:,} updates."
                * bool(book.counted)
            )
        case "phones" | "thin" | "any_quorum" if not view.config.makers:
            return _NO_MAKER
        case "phones" if book.is_idle:
            return (
                f"{book.scheme.resting:,} of the fleet's {settings.fleet:,} phones rest between turns, which "
                "leaves too few for the privacy budget. Until their turns are back, rounds pass idle unless "
                "enough come for a quorum."
            )
        case "phones":
            full = [maker for maker in sorted(book.by_maker) if book.maker_is_full(maker, now_s)]
            why = "Overloaded, so phones are held back" if limits.warnings(view) else "Waiting for phones"
            return (
                f"{why}: {book.counted} of {settings.goal} counted, {invited} invited, "
                f"{settings.deadline_s - book.elapsed_s(now_s):.0f} s to the deadline."
            ) + (f" At max_maker_share: {listed(full)}." if full else "")
        case "thin":
            return (
                f"The round has {book.counted:,} phones, and the noise of the privacy budget would drown "
                f"fewer than {book.least_phones:,}, so it stays open and spends nothing. If that many cannot "
                "come, enrol more phones, or lower `privacy.rounds` to suit the fleet and run "
                "`layerfold end-round`, which drops these updates at no cost."
            ) + (
                f" {book.scheme.resting:,} phones rest between turns. If those are all that come, set "
                "`fleet` to that and end this round: rounds then pass idle until their turns are back."
            ) * book.scheme.may_idle
        case "any_quorum" if book.is_idle:
            return (
                f"No layer has its quorum of {book.quorum} phones, so the round stays open. Nearly the whole "
                "fleet rests until more rounds have passed. If no more phones can come, "
                "`layerfold end-round` drops these updates."
            )
        case "any_quorum" if book.scheme.gap > 1 and book.base.is_private:
            return (
                f"No layer has its quorum of {book.quorum} phones, so the round stays open. For privacy "
                f"a phone counts once in {book.scheme.gap} rounds. If the fleet is too small, "
                "lower `goal` or raise `privacy.turns`, and close this round with `layerfold end-round`."
            )
        case "any_quorum" if masks := settings.masking:
            return (
                f"No layer has its quorum of {book.quorum} phones, in buckets of {masks.least_phones} or "
                f"more of one maker (the best has {max(book.toward_quorum)}), so the round "
                "stays open. If that many cannot come, close it with `layerfold end-round`."
            )
        case "any_quorum":
            return (
                f"No layer has its quorum of {book.quorum} phones (the best has {max(book.by_layer)}), "
                "so the round stays open. If that many cannot come, lower `quorum` in the settings, and "
                "close this round with `layerfold end-round`."
            )
        case "quorum" if unfilled := sorted(book.counts.unfilled):
            return f"Waiting up to {settings.quorum_wait_s:g} s to fill the buckets of {listed(unfilled)}."
        case "quorum":
            short = [f"{layers[layer].name} ({book.toward_quorum[layer]})" for layer in book.shortfalls()]
            return f"Waiting up to {settings.quorum_wait_s:g} s for layers below quorum: {listed(short)}."
        case "reopened":
            return "The round has opened again, and closes once every aggregator has noticed."
        case "comparisons":
            return (
                f"Waiting up to {math.ceil(wait.left_s)} s more for phones that were invited after the "
                "deadline, and given that time to compare two versions."
            )
        case "turn":
            return "The round is due, and stays open until other models' closes leave room for its own."
        case "orphans":
            return "The round is closing: phones are sending again what an aggregator lost or turned away."
        case "commits":
            saving = sorted(view.members[member].name for member in unflushed(view))
            return f"The round is closing: aggregators are saving their last updates ({listed(saving)})."


def warnings(layers: Sequence[str], history: Sequence[VersionSummary]) -> list[str]:
    # A round with no phone was ended by an operator, or by the privacy budget.
    rounds = [summary for summary in history if summary.by_layer and summary.phones][-STARVED_ROUNDS:]
    short = [
        i
        for i in range(len(layers) if len(rounds) == STARVED_ROUNDS else 0)
        if all(i >= past.first_layer and past.by_layer[i] < past.quorum for past in rounds)
    ]

    def had_enough(past: VersionSummary, i: int) -> bool:
        return past.by_layer[i] + sum(d.phones for d in past.dropped_layers if d.layer == i) >= past.quorum

    held = [i for i in short if any(had_enough(past, i) for past in rounds)]
    whys = {"Starved": [i for i in short if i not in held], "Held still by dropped buckets": held}
    return [
        f"{why}, below quorum for {STARVED_ROUNDS} rounds running: {listed([layers[i] for i in own])}."
        for why, own in whys.items()
        if own
    ]
