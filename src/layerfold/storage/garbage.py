"""Which blobs the ledger needs, and which it can never need again. No I/O."""

from collections.abc import Callable, Iterable, Iterator

import msgspec

from layerfold.privacy import accounting
from layerfold.protocol import formats, names, records
from layerfold.protocol.messages import Manifest, VersionRef
from layerfold.protocol.privacy import Budget
from layerfold.protocol.scores import Comparison
from layerfold.storage.interfaces import Snapshot, under

SUM_KEYS = (
    records.ROUND,
    records.CONFIG,
    under(records.MEMBER),
    under(records.SEQUENCE),
    under(records.SUMS),
    under(records.LOG),
    under(records.ENVELOPES),
)


class _Named(msgspec.Struct):
    """A share, or a part as format 2 listed them. Nodes start before the ledger is upgraded."""

    name: str = ""
    parts: list[records.Part] = []

    @property
    def names(self) -> list[str]:
        return [self.name] if self.name else [part.name for part in self.parts]


def live_sums(snapshot: Snapshot) -> set[str]:
    """The sums, logs and envelopes that the open round needs."""
    listed = snapshot.decoded_under(records.SUMS, list[_Named]).values()
    logs = snapshot.decoded_under(records.LOG, list[str])
    sums = (share.names for slot in listed for share in slot)
    envelopes = snapshot.decoded_under(records.ENVELOPES, list[str])
    return set[str]().union(*sums, *logs.values(), *envelopes.values())


class _RoundNumber(msgspec.Struct):
    """Only this much, so that new settings in a round never stop an older storage node."""

    base: VersionRef


def published(snapshot: Snapshot) -> int:
    """The latest version, or -1 before the first."""
    if (entry := snapshot.entries.get(records.ROUND)) is None:
        return -1
    return formats.decode(entry.value, _RoundNumber, records.LEDGER_FORMAT, "the ledger").base.version


class _WithKit(msgspec.Struct):
    kit: records.Kit | None = None


class _WithComparison(msgspec.Struct):
    comparison: Comparison | None = None


def unlisted_kit(snapshot: Snapshot) -> list[str]:
    """One that was set in the open round, so that no version's entry names it yet."""
    kit = (snapshot.decoded(records.CONFIG, _WithKit) or _WithKit()).kit
    return [kit.name] if kit and number_in(kit.name) > published(snapshot) else []


def unlisted_sides(snapshot: Snapshot, read: Callable[[str], Manifest | None]) -> list[str]:
    """The copies that a waiting comparison needs. `read` gives a manifest, once this node has it."""
    asked = (snapshot.decoded(records.CONFIG, _WithComparison) or _WithComparison()).comparison
    if not asked or asked.round <= (latest := published(snapshot)):
        return []
    found = []
    for ref in filter(None, (asked.candidate, asked.against, asked.stand_in)):
        if number_in(ref.manifest) > latest:
            found += [ref.manifest, *(_weights(manifest) if (manifest := read(ref.manifest)) else ())]
    return [name for name in found if number_in(name) > latest]


def _weights(manifest: Manifest) -> Iterator[str]:
    layers = (file for layer in manifest.layers for file in layer.weights())
    files = (*layers, manifest.frozen, manifest.learning, *manifest.assets.values())
    return (file.name for file in files if file)


def garbage_sums(held: Iterable[str], snapshot: Snapshot) -> list[str]:
    """List `held` before reading `snapshot`, or an incarnation that has just joined would seem fenced."""
    entries = snapshot.entries
    if records.ROUND not in entries:
        return []
    latest, live = published(snapshot), live_sums(snapshot)

    def is_garbage(name: str) -> bool:
        commit = names.parse(name)
        if not isinstance(commit, names.SumName) or commit.round > latest + 1 or name in live:
            return False
        if commit.round <= latest or records.MEMBER + commit.incarnation not in entries:
            return True
        last = entries.get(records.SEQUENCE + commit.incarnation)
        return last is not None and int(last.value) >= commit.sequence

    return list(filter(is_garbage, held))


def marker(ref: VersionRef) -> tuple[str, bytes]:
    """The name and bytes of the blob which tells, without the ledger, that this manifest was published."""
    data = msgspec.json.encode(ref)
    return names.version_file(ref.version, "published", data).name, data


def declaration(round_number: int, rho: float) -> dict[str, bytes]:
    """The blob which tells, without the ledger, that so much privacy was declared as spent."""
    return {names.version_file(round_number, "declared", data := msgspec.json.encode(rho)).name: data}


class _WithBudget(msgspec.Struct, frozen=True):
    privacy: Budget | str | None = None


class _Declaring(msgspec.Struct):
    """The config or the round, of any format."""

    settings: _WithBudget = _WithBudget()
    declared_rho: float = 0.0


def standing_declaration(snapshot: Snapshot) -> dict[str, bytes]:
    """The one that each node makes from the ledger. Its number is 0, so that its name outlasts the round."""
    rho = 0.0
    for key in (records.ROUND, records.CONFIG):
        record = snapshot.decoded(key, _Declaring) or _Declaring()
        rho = max(rho, record.declared_rho)
        if isinstance(budget := record.settings.privacy, Budget):
            rho = max(rho, accounting.rho_before(budget, None))
    return declaration(0, rho) if rho else {}


def is_declaration(name: str) -> bool:
    """No version lists one, and it holds for them all, so it stays as long as its model."""
    return "-declared" in name


def is_runnable(name: str) -> bool:
    """An old version's entry lists one, though its number is that of a later round."""
    return "-runnable" in name


def version_files(entry: records.VersionEntry, manifest: Manifest) -> Iterator[str]:
    yield entry.ref.manifest
    yield marker(entry.ref)[0]
    if entry.has_scores and manifest.round and manifest.round.scores:
        yield manifest.round.scores.name
    if entry.has_weights:
        yield from _weights(manifest)
        yield from [entry.runnable.name] if entry.runnable else ()
        yield from (layer.state.name for layer in manifest.layers if layer.state and entry.has_state)
    if entry.has_weights and entry.has_state and manifest.privacy:
        yield from (file.name for file in manifest.privacy.turns)
    if entry.has_state and entry.kit:
        yield entry.kit.name
    if entry.has_receipts and manifest.round:
        yield from (file.name for file in (*manifest.round.receipts, manifest.round.unhonoured) if file)
    if entry.has_receipts and entry.unhonoured:
        yield entry.unhonoured.name


def number_in(name: str) -> int:
    return int(name[1 : name.index("-")])
