"""Nothing passes from one model to another: no answer, credential or sweep."""

from collections.abc import Iterable, Iterator, Mapping

from layerfold.protocol.messages import Manifest
from layerfold.sim.chaos.checker.history import Answer, History, Violation, describe
from layerfold.sim.chaos.record import OF_DELETED, Swept


def violations(history: History, manifests: Mapping[int, Manifest]) -> Iterator[Violation]:
    for detail in (*_names(history, manifests), *_trespasses(history)):
        yield Violation("models_apart", detail)


def _names(history: History, manifests: Mapping[int, Manifest]) -> Iterator[str]:
    own = history.start.model
    for answer in history.references:
        if answer.said.model != own:
            yield f"{answer.exchange.ask} gave a version of {answer.said.model!r} ({answer})"
    for number, manifest in manifests.items():
        if (manifest.model or "") != own:
            yield f"the manifest of version {number} names {manifest.model!r}"
    receipts = [answer.said for answers in history.receipts.values() for answer in answers]
    receipts += (receipt for answers in history.lists.values() for one in answers for receipt in one.said)
    for receipt in receipts:
        if receipt.model != (own if "." in own else ""):
            yield f"a receipt of round {receipt.round} names {receipt.model!r}"


def _trespasses(history: History) -> Iterator[str]:
    for exchange in history.exchanges:
        is_let_in = exchange.status == 200 and '"come_back"' not in exchange.answer
        if exchange.ask == "trespass" and is_let_in:
            yield f"another model's {exchange.subject} was taken ({Answer(exchange, None)})"
    for digest in history.receipts:
        if history.first_sent_s.get(digest, 0) > history.deleted_s:
            yield f"{describe(history.updates[digest])} was sent to a deleted model, and got a receipt"


def of_sweeps(sweeps: Iterable[Swept], deleted: Iterable[str]) -> Iterator[Violation]:
    """`deleted` has the ids of the models that an operator asked to delete."""
    doomed = {model.partition(".")[2] for model in deleted}
    for one in sweeps:
        if one.scope not in (doomed if one.sweep == OF_DELETED else {one.sweep}):
            yield Violation(
                "models_apart", f"{one.node}'s sweep of {one.sweep!r} took files of {one.scope!r}"
            )
