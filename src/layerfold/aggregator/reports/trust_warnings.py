"""What an operator should know about keys and certificates before it locks anyone out."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError
from layerfold.protocol import keyring, tokens
from layerfold.protocol.operator import HolderHealth, NodeHealth
from layerfold.storage import outage
from layerfold.support import tls
from layerfold.trust.authority import is_public


def certificates(
    settings: AggregatorSettings, storage: Sequence[NodeHealth], holders: Sequence[HolderHealth]
) -> dict[str, float]:
    ends_at = {f"aggregator {settings.name}": tls.expires_at(settings.tls, settings.cluster_tls)}
    ends_at |= {f"{outage.kind_of(node)} {node.name}": node.certificate_expires_at for node in storage}
    ends_at |= {f"key holder {one.name}": one.certificate_expires_at for one in holders}
    return {holder: end for holder, end in ends_at.items() if end is not None}


def warnings(
    view: View, settings: AggregatorSettings, ends_at: Mapping[str, float], date_s: float
) -> list[str]:
    found = tls.expiry_warnings(ends_at, date_s)
    for key_id, holders in tokens.shared_keys(view.config.makers, view.config.operators).items():
        found.append(
            f"Key {key_id} is held by {', '.join(holders)}, so it reads no receipts: "
            "give each maker its own with `layerfold makers rotate MAKER KEY`."
        )
    if view.secrets.keyring is None and settings.is_public:
        found.append(
            "No root key vouches for this cluster, so apps cannot follow a change of keys: "
            "run `layerfold keys endorse ROOT_KEY`."
        )
    try:
        signed = view.secrets.keyring
        authorities = keyring.verify(signed, signed.root_key).authorities if signed else ""
    except LayerfoldError as error:
        return [*found, f"Apps refuse the stored keyring ({error}): run `layerfold keys replace ROOT_KEY`."]
    mend = "replace" if view.secrets.may_be_replaced else "endorse"
    own = settings.tls
    if authorities and own and tls.is_from_others(own, authorities) and not is_public(Path(own.cert)):
        found.append(
            f"The keyring does not name the authority of {settings.name}'s certificate, so apps that pin the "
            f"root key cannot connect: run `layerfold keys {mend} ROOT_KEY`."
        )
    return found
