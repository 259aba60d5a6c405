"""Warns of servers that are too few or too slowly linked for the rounds, before a fault shows it. No I/O.

`benchmarks/sizing.py` makes the manual's table by the same arithmetic: journal/sizing.md.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from layerfold.aggregator.counting.backlog import LOG_OVER_SUMS
from layerfold.aggregator.reports import forecast
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.aggregator.state.reads import State
from layerfold.aggregator.state.tracker import is_paced
from layerfold.protocol.operator import NodeHealth
from layerfold.protocol.records import Member
from layerfold.storage.coding.rule import choose_k
from layerfold.storage.messages import majority

PHONES_A_PROCESS_PER_S = 110
"""With their check-ins, and with room for a crest of half as many again: journal/placement.md."""
FULL_SHARE = 0.7
"""Of a link. The rest is for crests and closes."""
BITS_A_VALUE = {"int4": 4.5, "bfloat16": 16, "float32": 32}
_BITS_A_SUM = 10.3
"""Squeezed. Each doubling of its updates adds half a bit."""
_GBIT_BYTES = 1e9 / 8


class Demand(NamedTuple):
    """Of one model."""

    phones_per_s: float
    layers: Sequence[tuple[int, float]]
    """Each one's values, and the share of the phones that train it."""
    bits: float
    """Of an uploaded value."""
    download_bytes: int
    """What the aggregators send each phone."""
    homes_share: float
    """Of all aggregators."""
    working_bytes: int = 0
    """What its open round may hold on a node."""

    def stored_bytes_per_s(self, aggregators: int, interval_s: float) -> float:
        """For each layer, a commit stores the bodies or their sum, whichever is smaller."""
        homes = max(1, round(self.homes_share * aggregators))
        bits = 0.0
        for values, share in self.layers:
            updates = self.phones_per_s * share * interval_s / homes
            bits += values * min(updates * self.bits, _BITS_A_SUM + math.log2(max(1, updates)) / 2)
        return (1 + 1 / LOG_OVER_SUMS) * homes * bits / 8 / interval_s


class Links(NamedTuple):
    """In Gbit/s, for each server that is left."""

    into_an_aggregator: float
    out_of_an_aggregator: float
    into_a_node: float


def demand_of(state: State, homes: int, aggregators: int, has_cdn: bool) -> Demand | None:
    """The phones that a paced round wants, and that are there to be had. They choose layers as of late."""
    view, book = state
    if view.config.paused or not is_paced(book):
        return None
    settings = book.settings
    sizes = (layer.size for layer in book.base.layout.layers)
    phones, by_layer = book.counted, book.toward_quorum
    if (last := book.base.round) and last.phones > phones:
        phones = last.phones
        by_layer = [layer.toward_quorum for layer in last.layers]
    files = () if has_cdn else book.base.layer_files(settings.recipe.precision)
    sums_bytes = sum(map(book.scheme.sum_bytes, book.open_layers))
    return Demand(
        min(settings.goal / settings.invite_s, sum(one.check_ins_per_s for one in view.traffic.values())),
        [(size, n / max(1, phones)) for size, n in zip(sizes, by_layer, strict=True)],
        book.scheme.mask_bits or BITS_A_VALUE[settings.recipe.wire],
        sum(file.size_bytes for file in files),
        homes / max(1, aggregators),
        forecast.working_bytes(book.base, sums_bytes, homes, len(view.storage.nodes)),
    )


def links(demands: Sequence[Demand], aggregators: int, nodes: int, interval_s: float) -> Links:
    """`aggregators` are those that are left, and `nodes` are all, of which a third are taken to be dark."""
    uploaded = sum(one.phones_per_s * one.bits / 8 * n * share for one in demands for n, share in one.layers)
    downloaded = sum(one.phones_per_s * one.download_bytes for one in demands)
    nodes_left = max(majority(nodes), 2 * nodes // 3)
    stored = sum(one.stored_bytes_per_s(aggregators, interval_s) for one in demands)
    piece = stored / choose_k(nodes_left, nodes)
    each = uploaded / aggregators, (downloaded + piece * nodes_left) / aggregators, piece
    return Links(*(bytes_per_s / _GBIT_BYTES for bytes_per_s in each))


def of_disks(demands: Sequence[Demand], storage: Sequence[NodeHealth]) -> list[str]:
    """Each model's own forecast leaves room for its own round only."""
    busy = [one.working_bytes for one in demands if one.phones_per_s]
    free = {
        one.name: one.free_bytes for one in storage if one.free_bytes is not None and one.holds != "ledger"
    }
    name = min(free, key=free.__getitem__, default=None)
    if len(busy) < 2 or name is None or free[name] >= sum(busy):
        return []
    return [
        f"The open rounds of {len(busy)} models may take {sum(busy) / 1e9:,.1f} GB on each storage node, and "
        f"{name} has {free[name] / 1e9:,.1f} GB free. Make room there, or pause some models."
    ]


def warnings(
    demands: Sequence[Demand], servers: Mapping[str, Member], nodes: int, settings: AggregatorSettings
) -> list[str]:
    """Every server is taken to have the link that these settings state."""
    by_site = Counter(one.site or f"/{name}" for name, one in servers.items())
    if len(by_site) == 1:
        by_site = Counter(list(servers))
    lost = max(by_site.values(), default=0)
    per_s = sum(one.phones_per_s for one in demands)
    left = max(1, len(servers) - lost)
    needed = math.ceil(per_s / PHONES_A_PROCESS_PER_S)
    fault = "one site" if lost > 1 else "one aggregator"
    found = []
    if left < needed:
        found.append(
            f"The rounds take {per_s:,.0f} phones a second, which needs about {needed} aggregators, "
            f"and the loss of {fault} would leave {len(servers) - lost}. Add aggregators, or lower the goals."
        )
    need = links(demands, left, nodes, settings.commit_interval_s or settings.poll_s)
    most = FULL_SHARE * settings.link_gbit_s
    limit = f"and `link_gbit_s` is {settings.link_gbit_s:g}"
    if (gbit_s := max(need.into_an_aggregator, need.out_of_an_aggregator)) > most:
        has_downloads = need.out_of_an_aggregator > most and any(one.download_bytes for one in demands)
        remedy = "Put a CDN in front (files_url), add" if has_downloads else "Add"
        found.append(
            f"After the loss of {fault}, each aggregator would need a link of {gbit_s / FULL_SHARE:.1f} "
            f"Gbit/s, {limit}. {remedy} aggregators, or lower the goals."
        )
    if need.into_a_node > most:
        found.append(
            f"With a third of them lost, each storage node would need a link of "
            f"{need.into_a_node / FULL_SHARE:.1f} Gbit/s, {limit}. Give the nodes faster links, use nine or "
            "more, or lower the goals."
        )
    return found
