"""A phone's side of a masked round: which terms it accepts, and the body that it sends."""

import os
import re
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from blake3 import blake3
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.masks import account, body, envelope, noise, terms, vouchers
from layerfold.masks.terms import NotMasked, Round
from layerfold.privacy import noised_scores
from layerfold.protocol import scores, tickets, tokens
from layerfold.protocol.layout import Layout
from layerfold.protocol.masking import LEAST_PHONES
from layerfold.protocol.messages import Invitation
from layerfold.protocol.names import Bytes
from layerfold.protocol.privacy import Bound
from layerfold.protocol.scores import Score
from layerfold.protocol.update import MAX_EXAMPLES, for_private_round
from layerfold.protocol.weights import Floats


@dataclass
class Masking:
    """What an app needs for masked rounds."""

    holders: Mapping[str, Collection[str]]
    """Each key holder's name, and its public keys in hex. Ship them with the app: never ask the operator."""
    key: Ed25519PrivateKey = field(repr=False)
    """The phone's own."""
    voucher: str
    """Its maker's word for that key. Renew it with the token."""
    is_required: bool = True
    """A round without masks then raises `NotMasked`. Otherwise the operator can switch them off, and read."""
    least_holders: int | None = None
    """By default all must have a seat. With fewer, fewer need to collude."""
    least_phones: int = LEAST_PHONES
    """Terms that would open a smaller bucket are refused."""
    turns_file: Path | str | None = None
    """With `max_epsilon`, the phone counts its own turns here. It notes used text beside it. The default is
    in `$XDG_STATE_HOME/layerfold`, or `~/.local/state/layerfold`, under the phone's public key."""

    def __post_init__(self) -> None:
        listed = {name: [keys] if isinstance(keys, str) else keys for name, keys in self.holders.items()}
        self.holders = {name: [key.strip().lower() for key in keys] for name, keys in listed.items()}
        for name, keys in self.holders.items():
            if not keys or not all(re.fullmatch("[0-9a-f]{64}", key) for key in keys):
                raise LayerfoldError(f"each key of the holder {name} must be 64 hex digits")

    def accept(
        self, invitation: Invitation, data: Bytes, cluster: str, date_s: float, is_made: bool = False
    ) -> Round:
        """`data` is the file that the invitation's `terms` names."""
        round, ticket = Round(data), _ticket(invitation)
        round.require_safe(
            self.holders, invitation.base.manifest, date_s, self.least_holders, self.least_phones, is_made
        )
        if cluster not in ("", round.terms.cluster) or round.terms.round != invitation.round:
            raise NotMasked("the terms are for another cluster or another round")
        if ticket.maker not in round.terms.makers:
            raise NotMasked("the terms have no part for this phone's maker")
        budget, asked = round.terms.budget, invitation.private_layers
        stated = budget and Bound(budget.epsilon, budget.delta)
        if (stated, bool(budget)) != (invitation.budget, bool(asked)) or set(asked) - set(
            round.noised_layers
        ):
            raise NotMasked("the terms have another privacy budget than the invitation")
        vouchers.require_own(
            self.voucher.strip(), ticket.maker, ticket.phone, tokens.public_hex(self.key), round.date_s
        )
        return round

    @property
    def turns_path(self) -> Path:
        if self.turns_file:
            return Path(self.turns_file)
        home = os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state"
        return Path(home, "layerfold", tokens.public_hex(self.key))

    def encode(
        self,
        invitation: Invitation,
        round: Round,
        layout: Layout,
        deltas: Mapping[int, Floats],
        examples: int,
        report: Mapping[int, Score | None],
    ) -> bytes:
        """Every call gives other bytes, so keep them for a retry."""
        ticket, layers = _ticket(invitation), range(len(layout.layers))
        if len(layers) != len(round.terms.layers):
            raise NotMasked("the terms are for another model")
        if asked := invitation.private_layers:
            if not set(deltas) <= set(asked):
                raise LayerfoldError(f"the round is private, and asked for layers {list(asked)}")
            deltas, examples = for_private_round(layout, asked, deltas), 1
        if not deltas or not all(index in layers for index in deltas):
            raise LayerfoldError(f"expected layers from 0 to {len(layers) - 1}, got {list(deltas)}")
        if not 1 <= examples <= MAX_EXAMPLES:
            raise LayerfoldError(f"examples must be from 1 to {MAX_EXAMPLES}, got {examples}")
        sender = envelope.Sender(self.voucher.strip(), self.key, examples)
        invitation = bound(invitation, round)
        contents = (
            score_slot(round, ticket.maker, invitation, report) if asked else _report(invitation, report)
        )
        for index in map(int, deltas):
            frame = round.frame(layout, index)
            if content := body.of_delta(round, ticket.maker, index, frame, deltas[index], len(deltas)):
                contents[index] = content
        if max(contents, default=-1) < 0:
            raise LayerfoldError("every delta is all zeros, and a masked round takes no such layer")
        return body.encode(round, sender, contents)


def turn_in(invitation: Invitation, round: Round) -> account.Turn:
    ticket = _ticket(invitation)
    phone = tickets.phone_key(ticket.maker, ticket.phone)
    return account.turn(round, invitation.model, phone, invitation.private_layers)


def fingerprint(
    invitation: Invitation, deltas: Mapping[int, Floats], examples: int, report: Mapping[int, Score | None]
) -> str:
    """Tells a retry from another update."""
    asked = invitation.terms, invitation.private_layers
    hasher = blake3(repr((asked, sorted(deltas), examples, sorted(report.items()))).encode())
    for index in sorted(deltas):
        hasher.update(np.ascontiguousarray(deltas[index], np.float32).reshape(-1).view(np.uint8).data)
    return hasher.hexdigest()


def _ticket(invitation: Invitation) -> tickets.Ticket:
    if not (ticket := tickets.peek(invitation.ticket)):
        raise NotMasked("the invitation's ticket cannot be read")
    return ticket


def bound(invitation: Invitation, round: Round) -> Invitation:
    """With what the terms say of training. By the invitation's own, an operator could silence some phones."""
    agreed, compare = round.terms, invitation.compare
    usual = tuple(portion.usual_norm for portion in agreed.makers[_ticket(invitation).maker])
    if compare and tuple(ref.manifest for ref in compare.versions) != agreed.compared:
        compare = None
    return replace(
        invitation,
        recipe=agreed.recipe,
        max_layers=min(invitation.max_layers, agreed.most_layers),
        usual_norms=usual if any(usual) else (),
        compare=compare and replace(compare, precision=agreed.compared_precision),
    )


def score_slot(
    round: Round, maker: str, invitation: Invitation, report: Mapping[int, Score | None]
) -> dict[int, body.Content]:
    """Under a budget. It is zeros for a phone that has no scores."""
    if not round.has_slot(terms.SCORES):
        return {}
    packed = [scores.pack({version: scores.bounded(one) for version, one in report.items() if one})]
    base = scores.unpack(packed, scores.BASE)
    differences = np.full_like(base, np.nan) if round.terms.compared else None
    if round.terms.compared and invitation.compare:
        both = invitation.compare.versions
        differences = scores.unpack(packed, both[0].version) - scores.unpack(packed, both[-1].version)
    (row,) = noised_scores.rows(base, differences, noise.score_range(round, maker))
    return {terms.SCORES: body.Content(row.tolist())}


def _report(invitation: Invitation, report: Mapping[int, Score | None]) -> dict[int, body.Content]:
    def rows(version: int) -> list[tuple[float, ...]]:
        """For tokens, and then for words, as far as it has them."""
        if not (given := report.get(version)):
            return []
        score = scores.bounded(given)
        return [score.tokens, *([(0.0, *score.words)] if score.words else [])]

    found = dict(zip((terms.TOKENS, terms.WORDS), rows(scores.BASE), strict=False))
    if invitation.compare:
        parts, both = (terms.COMPARED, terms.COMPARED_WORDS), invitation.compare.versions
        for part, new, old in zip(parts, rows(both[0].version), rows(both[-1].version), strict=False):
            found[part] = tuple(a - b for a, b in zip(new, old, strict=True))
    return body.of_report(found)
