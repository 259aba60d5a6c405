"""Versions are numbered, signed, immutable and never seen to go backward, and they stay readable."""

import math
from collections.abc import Iterator, Mapping

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.sim.chaos.checker.history import Answer, History, Violation, describe
from layerfold.sim.chaos.record import End, Exchange


def public_files(manifest: Manifest) -> list[str]:
    files = [file for layer in manifest.layers for file in layer.weights()]
    return [file.name for file in (*files, manifest.frozen, *manifest.assets.values()) if file]


def _first_references(history: History) -> dict[int, VersionRef]:
    return {answer.said.version: answer.said for answer in reversed(history.references)}


def published(history: History) -> dict[int, Manifest]:
    """The manifests that were downloaded."""
    manifests = {}
    for number, reference in _first_references(history).items():
        try:
            manifests[number] = msgspec.json.decode(history.record.read(reference.manifest), type=Manifest)
        except FileNotFoundError:
            continue
    return manifests


def violations(history: History, manifests: Mapping[int, Manifest]) -> Iterator[Violation]:
    references = _first_references(history)
    for detail in (*_order(history, references), *_chain(history, references, manifests)):
        yield Violation("versions_only_rise", detail)
    for detail in _losses(history):
        yield Violation("durable", detail)
    if history.end:
        for detail in _unread(history, history.end, references, manifests):
            yield Violation("durable", detail)


def _order(history: History, references: Mapping[int, VersionRef]) -> Iterator[str]:
    for answer in history.references:
        exchange, version = answer.exchange, answer.said.version
        if answer.said != references[version]:
            yield f"version {version} was {references[version].manifest}, then changed ({answer})"
        if exchange.ask == "version" and version != exchange.number:
            yield f"version {exchange.number} was asked for, and {version} was given ({answer})"
        if exchange.ask == "check_in" and version < exchange.number:
            yield f"a phone that had seen version {exchange.number} was given {version} ({answer})"
        if exchange.ask == "latest" and version < (known := history.version_known_at(exchange.began_s)):
            yield f"latest went back from {known} to {version} ({answer})"
    for exchange in history.exchanges:
        if (
            exchange.ask == "file"
            and exchange.status == 200
            and not exchange.subject.endswith(exchange.answer)
        ):
            yield f"{exchange.subject} was served with other bytes ({Answer(exchange, None)})"


def _chain(
    history: History, references: Mapping[int, VersionRef], manifests: Mapping[int, Manifest]
) -> Iterator[str]:
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(history.start.manifest_key))
    for number, manifest in manifests.items():
        reference = references[number]
        try:
            key.verify(bytes.fromhex(reference.signature), history.record.read(reference.manifest))
        except InvalidSignature:
            yield f"version {number} has a bad signature"
        if manifest.version != number:
            yield f"the manifest of version {number} says that it is version {manifest.version}"
        if before := manifests.get(number - 1):
            if manifest.previous != references[number - 1].manifest:
                yield f"version {number} follows {manifest.previous}, which was not published"
            if (manifest.layout, manifest.frozen, manifest.assets) != (
                before.layout,
                before.frozen,
                before.assets,
            ):
                yield f"version {number} changed the layout, the frozen tensors or the assets"


def _may_be_past_terms(history: History, asked: Exchange) -> bool:
    """Terms last as long as their round. It was still open if `latest` was an earlier version afterwards."""
    number, is_terms, _ = asked.subject.removeprefix("v").partition("-terms.")
    return bool(is_terms) and not any(
        one.exchange.ask == "latest"
        and one.exchange.began_s > asked.ended_s
        and one.said.version < int(number)
        for one in history.references
    )


def _losses(history: History) -> Iterator[str]:
    for answer in history.refusals:
        exchange = answer.exchange
        if answer.said in ("not_found", "no_longer_known") and not _may_be_past_terms(history, exchange):
            asked_by_number = exchange.ask in ("version", "receipts")
            if not asked_by_number or exchange.number <= history.version_known_at(exchange.began_s):
                yield f"{exchange.ask} {exchange.subject} {exchange.number} was {answer.said} ({answer})"


def _unread(
    history: History, end: End, references: Mapping[int, VersionRef], manifests: Mapping[int, Manifest]
) -> Iterator[str]:
    """A file that was read once may have been lost since. Only the final audit's reads count."""
    read = [e for e in history.exchanges if e.status == 200 and e.began_s >= end.audit_began_s]
    numbers = {exchange.number for exchange in read if exchange.ask == "version"}
    subjects = {exchange.subject for exchange in read}
    for number in range(history.start.first_version, end.last_version + 1):
        if number not in numbers or number not in manifests:
            yield f"version {number} could not be read in the end"
        elif lost := {references[number].manifest, *public_files(manifests[number])} - subjects:
            yield f"{min(lost)} of version {number} could not be read in the end"
        elif number > history.start.first_version and history.listed(number) is None:
            yield f"the receipts of round {number} could not be read in the end"
    for digest in history.receipts.keys() - subjects:
        # A model that is to be deleted has its audit under load.
        came_later = min(one.exchange.ended_s for one in history.receipts[digest]) >= end.audit_began_s
        if not (
            history.doomed_s < math.inf and came_later and history.updates[digest].round > end.last_version
        ):
            yield f"the receipt of {describe(history.updates[digest])} was not given in the end"
