"""What an operator should know about keys and certificates before it locks anyone out."""

from collections.abc import Mapping, Sequence

from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.view import View
from layerfold.errors import LayerfoldError
from layerfold.protocol import keyring, tokens
from layerfold.protocol.operator import Expiry, HolderHealth, NodeHealth
from layerfold.storage import outage
from layerfold.support import tls
from layerfold.trust import expiry


def certificates(
    settings: AggregatorSettings, storage: Sequence[NodeHealth], holders: Sequence[HolderHealth]
) -> dict[str, float]:
    ends_at = {f"aggregator {settings.name}": tls.expires_at(settings.tls, settings.cluster_tls)}
    ends_at |= {f"{outage.kind_of(node)} {node.name}": node.certificate_expires_at for node in storage}
    ends_at |= {f"key holder {one.name}": one.certificate_expires_at for one in holders}
    return {holder: end for holder, end in ends_at.items() if end is not None}


def renewals(
    settings: AggregatorSettings, storage: Sequence[NodeHealth], holders: Sequence[HolderHealth]
) -> dict[str, tuple[Expiry, ...]]:
    found = {f"aggregator {settings.name}": expiry.of(settings.tls, settings.cluster_tls)}
    found |= {f"{outage.kind_of(node)} {node.name}": node.certificates for node in storage}
    found |= {f"key holder {one.name}": one.certificates or _only_its_end(one) for one in holders}
    return {holder: own for holder, own in found.items() if own}


def _only_its_end(holder: HolderHealth) -> tuple[Expiry, ...]:
    """A maker upgrades its holder in its own time, and that of 0.6.0 tells no more."""
    return (expiry.of_own(holder.certificate_expires_at),) if holder.certificate_expires_at else ()


def _of_pools(view: View, own_name: str) -> dict[str, tuple[Expiry, ...]]:
    """A pool's machines share their files, so one stands for all that have the same."""
    told = {
        member.name: view.traffic[key].renewals for key, member in view.members.items() if key in view.traffic
    }
    told.pop(own_name, None)
    first = {due: name for name, due in sorted(told.items(), reverse=True) if due}
    return {f"the pool of aggregator {name}": due for due, name in first.items()}


def warnings(
    view: View, settings: AggregatorSettings, due: Mapping[str, Sequence[Expiry]], date_s: float
) -> list[str]:
    found = expiry.warnings({**due, **_of_pools(view, settings.name)}, date_s)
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
    is_unnamed = authorities and own and tls.is_from_others(own, authorities)
    if own and is_unnamed and tls.is_trusted_by_the_system(own) is False:  # Apps trust their system's too.
        found.append(
            f"The keyring does not name the authority of {settings.name}'s certificate, so apps that pin the "
            f"root key cannot connect: run `layerfold keys {mend} ROOT_KEY`."
        )
    return found
