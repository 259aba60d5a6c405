"""Phones that a round counted and this fleet did not play: those of an interrupted run, or of another client.

Their receipts come from the makers' lists. So a round's counts and weights are still checked in full, and
only the totals of the layers that they trained cannot be recomputed.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import partial
from ssl import SSLContext

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.messages import Receipt
from layerfold.protocol.reasons import Reason
from layerfold.sim.phones.outcomes import Outcome

Name = tuple[str, str]
"""A maker, and one of its phones."""


def names_of(outcomes: Iterable[Outcome]) -> set[Name]:
    return {(outcome.maker, outcome.phone) for outcome in outcomes}


async def listed(
    urls: Sequence[str],
    tls: SSLContext | None,
    maker_keys: Mapping[str, Ed25519PrivateKey],
    model: str,
    number: int,
) -> list[Receipt]:
    """The receipts of a published round, as the servers list them for these makers."""

    def token(maker: str, cluster: str) -> str:
        return tokens.sign(maker_keys[maker], "maker", maker=maker, cluster=cluster)

    clients = [OperatorClient(urls, partial(token, maker), tls, model=model or None) for maker in maker_keys]
    return [receipt for client in clients for receipt in await client.receipts(number)]


def among(
    receipts: Iterable[Receipt],
    outcomes: Sequence[Outcome],
    invited_before: Collection[Name],
    had_begun: bool,
) -> list[Outcome]:
    """An outcome for each listed receipt that cannot be this fleet's doing.

    A phone that the fleet played, in this round or the one before, is no stranger: if it is counted without a
    receipt, the servers are wrong. The exception is a round that `had_begun` before the fleet did, since an
    interrupted run may have played the same phones.
    """
    own = names_of(outcome for outcome in outcomes if outcome.receipt or not had_begun).union(invited_before)
    return [
        Outcome(
            round=receipt.round,
            phone=receipt.phone,
            maker=receipt.maker,
            fate="plain",
            result="counted",
            receipt=receipt,
            layers=tuple(one.layer for one in receipt.layers),
            examples=receipt.examples,
        )
        for receipt in receipts
        if (receipt.maker, receipt.phone) not in own
    ]


def joined(outcomes: Sequence[Outcome], strangers: Sequence[Outcome]) -> list[Outcome]:
    """Both lists, without the refusal that a phone rightly got because an earlier run had it counted."""
    counted = names_of(strangers)
    return [
        *(
            outcome
            for outcome in outcomes
            if not (outcome.result == Reason.CONFLICT.value and (outcome.maker, outcome.phone) in counted)
        ),
        *strangers,
    ]
