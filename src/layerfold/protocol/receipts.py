"""What a receipt's signature covers, and how a published round vouches for its receipts. No I/O.

Ed25519 gives the same signature every time, so signatures are made for each answer and never stored.
"""

from collections.abc import Iterable, Sequence
from typing import Protocol

import msgspec

from layerfold.errors import LayerfoldError
from layerfold.protocol import model_ids, names
from layerfold.protocol.keyring import Keyring, is_signed
from layerfold.protocol.messages import Origin, Receipt, SignedKeyring
from layerfold.protocol.weights import decode_manifest


class Signer(Protocol):
    def sign(self, data: bytes, /) -> bytes: ...


class Proof(msgspec.Struct, frozen=True, kw_only=True):
    """All that one maker needs to check its receipts of a round offline. It holds no other maker's."""

    format: int = 1
    maker: str
    keyring: SignedKeyring | None
    manifest: str
    """The manifest's text."""
    signature: str
    """The manifest's."""
    statements: list[str]
    """Sorted and joined by line feeds, they hash to one entry of the manifest's `round.receipt_lists`."""
    key_may_be_lost: bool = False
    """A rescue found this round beyond its ledger, which may have missed the key that signed the receipts."""


def statement(receipt: Receipt) -> str:
    """The signed text. It has no norm, weight or float, so an answer may leave those out."""
    layers, digest = layers_text(part.layer for part in receipt.layers), receipt.blinded or receipt.digest
    text = statement_of(receipt.round, receipt.maker, receipt.phone, digest, receipt.examples, layers)
    return in_model(text, receipt.model)


def in_model(text: str, model: str) -> str:
    return f"{text} {model}" if model else text


def layers_text(layers: Iterable[int]) -> str:
    return ",".join(map(str, sorted(layers)))


def statement_of(number: int, maker: str, phone: str, digest: str, examples: int, layers: str) -> str:
    return f"layerfold receipt 1 {number} {maker} {phone} {digest} {examples} {layers}"


def sign(receipt: Receipt, key: Signer) -> Receipt:
    return msgspec.structs.replace(receipt, signature=key.sign(statement(receipt).encode()).hex())


def list_hash(statements: Iterable[str]) -> str:
    return names.digest("\n".join(sorted(statements)).encode())


def list_hashes(by_maker: Iterable[Iterable[str]]) -> tuple[str, ...]:
    """One for each maker. They are sorted, so that the manifest does not say which makers took part."""
    return tuple(sorted(map(list_hash, by_maker)))


class Findings(msgspec.Struct, frozen=True, kw_only=True):
    round: int
    in_record: int
    missing: list[str]
    """Phones whose receipts the cluster signed, and left out of the round."""
    not_signed: list[str]
    """Phones whose receipts the cluster did not sign."""
    not_held: int
    """Receipts of this maker that the record has, and that were not given."""
    of_others: int
    """Given receipts of other models, rounds or makers, which this proof says nothing about."""
    lost_layers: list[int]
    """Layers whose totals lack some phones' shares, which were lost with their disks."""
    in_doubt: list[str]
    """Phones in the record that trained such a layer. The manifest does not say whose shares were lost."""
    reverted_to: int | None
    """The round's updates were counted and not applied, since it published this version's weights again."""
    dropped: list[str] = []
    """Phones in the record with a layer in a masked bucket that was not applied."""
    taken_from: Origin | None = None
    """As `reverted_to`, for another model's version."""


def check(proof: Proof, held: Sequence[Receipt], keyring: Keyring) -> Findings:
    data = proof.manifest.encode()
    if not is_signed(keyring.manifest_key, proof.signature, data):
        raise LayerfoldError("the proof's manifest is not signed by the cluster's key")
    manifest, recorded = decode_manifest(data), set(proof.statements)
    lists = manifest.round.receipt_lists if manifest.round else ()
    if recorded and list_hash(proof.statements) not in lists:
        raise LayerfoldError(f"the proof's list of receipts is not in the record of round {manifest.version}")
    covered = model_ids.in_receipts(manifest.model or ""), manifest.version, proof.maker
    own = [receipt for receipt in held if (receipt.model, receipt.round, receipt.maker) == covered]
    key = keyring.receipt_key(manifest.version, model_ids.scope_of(manifest.model or ""))
    signed: dict[str, str] = {}
    not_signed = []
    for receipt in own:
        text = statement(receipt)
        # The record is signed, so it vouches for a receipt that was saved without its signature.
        is_vouched = text in recorded and (proof.key_may_be_lost or not receipt.signature)
        if is_vouched or (receipt.signature and is_signed(key, receipt.signature, text.encode())):
            signed[text] = receipt.phone
        else:
            not_signed.append(receipt.phone)
    outcomes = manifest.round.layers if manifest.round else ()
    lost = {layer for layer, outcome in enumerate(outcomes) if outcome.lost}
    exposed = {statement(receipt) for receipt in own if any(part.layer in lost for part in receipt.layers)}
    gone = {
        (at, cell) for at, each in enumerate(outcomes) for one in each.dropped or () for cell in one.cells
    }
    dropped = {statement(each) for each in own if any((one.layer, one.cell) in gone for one in each.layers)}
    return Findings(
        round=manifest.version,
        in_record=len(signed.keys() & recorded),
        missing=sorted(signed[text] for text in signed.keys() - recorded),
        not_signed=sorted(not_signed),
        not_held=len(recorded - signed.keys()),
        of_others=len(held) - len(own),
        lost_layers=sorted(lost),
        in_doubt=sorted(signed[text] for text in signed.keys() & recorded & exposed),
        reverted_to=manifest.reverted_to,
        taken_from=manifest.taken_from or None,
        dropped=sorted(signed[text] for text in signed.keys() & recorded & dropped),
    )
