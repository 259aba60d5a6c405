"""Signs what goes out to phones and makers. Nothing is stored, so a new key needs no record rewritten."""

import contextlib
import functools

from msgspec.structs import replace
from nacl.bindings import crypto_sign, crypto_sign_BYTES, crypto_sign_seed_keypair

from layerfold.aggregator.state.reads import Fresh, Lately
from layerfold.aggregator.state.tracker import Tracker
from layerfold.aggregator.state.view import View
from layerfold.privacy import proofs
from layerfold.protocol import model_ids, receipts, tickets
from layerfold.protocol.messages import Receipt, Release, SignedKit, VersionRef
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.records import Kit
from layerfold.protocol.shipping import Shipping
from layerfold.support.sharing import Memo
from layerfold.trust.seal import SealKey


class _Key:
    """libsodium makes the same signature as OpenSSL, in half the time."""

    def __init__(self, seed: bytes) -> None:
        _, self._secret = crypto_sign_seed_keypair(seed)

    def sign(self, data: bytes) -> bytes:
        return crypto_sign(data, self._secret)[:crypto_sign_BYTES]


_key = functools.lru_cache(16)(_Key)
"""Loading a key costs as much as a signature."""


def named(view: View, receipt: Receipt) -> Receipt:
    return replace(receipt, model=model) if (model := model_ids.in_receipts(view.model)) else receipt


def sign_receipt(view: View, receipt: Receipt) -> Receipt:
    """A round keeps the key that it opened with, so a retry gets the same bytes after a change of keys."""
    earlier = (old.manifest_key for old in view.secrets.retired if receipt.round <= old.last_round)
    return receipts.sign(named(view, receipt), _key(next(earlier, view.secrets.manifest_key)))


@functools.lru_cache(64)
def _sign_kit(kit: Kit, manifest: str, key: bytes) -> SignedKit:
    unsigned = SignedKit(kit.name, kit.size_bytes)
    return replace(unsigned, signature=_key(key).sign(unsigned.statement(manifest)).hex())


class Notary:
    def __init__(self, tracker: Tracker, seal_key: SealKey) -> None:
        self._tracker, self._seal_key = tracker, seal_key
        self._signature = Memo(self._sign_manifest, 256)

    async def latest(self, state: Fresh) -> VersionRef:
        """A version that is named as the latest must not be behind any earlier answer."""
        return await self.version(state.view, state.view.round.base)

    async def version(self, view: View, ref: VersionRef) -> VersionRef:
        """Phones trust only today's key, so a version from before a change of keys is signed again."""
        secrets = view.secrets
        if not secrets.retired or (ref.model == view.model and ref.version > secrets.retired[-1].last_round):
            return ref
        return replace(ref, signature=await self._signature((ref.manifest, secrets.manifest_key)))

    async def release(self, state: Fresh, shipping: Shipping, target: VersionRef, token: str) -> Release:
        view = state.view
        release, key = (
            Release(shipping.number, await self.version(view, target)),
            _key(view.secrets.manifest_key),
        )
        if shipping.is_8_bit(target):
            release = replace(release, int8_signature=key.sign(release.int8_statement(token)).hex())
        return replace(
            release,
            signature=key.sign(release.statement(token)).hex(),
            runnable_signature=key.sign(release.runnable_statement(token)).hex(),
        )

    def kit(self, view: View, kit: Kit | None) -> SignedKit | None:
        return _sign_kit(kit, view.round.base.manifest, view.secrets.manifest_key) if kit else None

    def receipt(self, receipt: Receipt) -> Receipt:
        assert self._tracker.state  # The receipt came from it, so it is at least as new as the round.
        return sign_receipt(self._tracker.state.view, receipt)

    def issue(self, view: View, ticket: tickets.Ticket) -> str:
        if scope := model_ids.scope_of(view.model):
            ticket = replace(ticket, scope=scope)
        if ticket.layers:
            ticket = replace(ticket, proof=proofs.proof(ticket, self._seal_key, view.secrets.salt))
        return tickets.issue(ticket, view.secrets.ticket_key)

    async def ticket(self, text: str) -> tickets.Ticket:
        try:
            return self._verified(text, await self._tracker.lately())
        except Refusal:
            # The refusal may be final, and another aggregator may have seen a new key or round first.
            return self._verified(text, await self._tracker.fresh_soon())

    def signed_ticket(self, text: str) -> tickets.Ticket | None:
        """With no read, so its round may be unknown here. That is not enough to count an update."""
        with contextlib.suppress(Refusal):
            return self._tracker.state and tickets.verify_any(text, self._tracker.state.view.secrets)
        return None

    def _verified(self, text: str, state: Lately) -> tickets.Ticket:
        view, book = state
        ticket, salt = tickets.verify_any(text, view.secrets), view.secrets.salt
        if ticket.scope != model_ids.scope_of(view.model):
            raise Refusal(Reason.BAD_TICKET, "the ticket is for another model")
        return proofs.checked(ticket, self._seal_key, salt, book.base, book.scheme.needs_proofs)

    async def _sign_manifest(self, wanted: tuple[str, bytes]) -> str:
        name, key = wanted
        return _key(key).sign(bytes(await self._tracker.blobs.get(name))).hex()
