"""Every ledger transaction, with its guards and its writes. The keys are in `protocol/records.py`.

| Transaction | Lands only while these are unchanged | Writes |
|---|---|---|
| upgrade | round | the round in a format that this release writes, and that format; fences every member |
| finish | the format; roster; storage; the rescue's mark | the format that rounds take from now on |
| join | no such member; seal | member, beat, seal; fences its former ids |
| first seal | the first model has no seal | that seal, before a server joins any other model |
| unseal | round; seal; roster; each member's sequence | replaces or deletes the seal; fences every member |
| beat | me | beat, at times traffic, and the leader's clock and digest. It rides on other calls. |
| fence | me; the other's beat | deletes its member and beat; notes its absence |
| leave | | deletes its own member and beat; notes its absence |
| lead | me; leader | leader |
| seats | me; round; my request | how many of a maker's phones I may count |
| claim | me; round; each claim | claims, and a stub if a commit is to confirm them |
| sweep | | deletes some claims of published rounds |
| commit | me; round; storage; my sequence; stub | receipts, counts, shares, log, sequence; drops old logs |
| replay | me; round; storage; the owner's last log | the owner's shares; deletes its logs |
| plan | me | the reducers that the leader means to name |
| terms | round; the name of the last terms | a masked round's terms, and their name |
| dropped | round; that record | the makers' keys that holders had dropped when a masked round was sealed |
| votes | round; the votes | the holders' votes for a masked round's plan |
| overdue | round; that record | that the round must wait for a comparison, and then from when |
| close, reopen, seal | round; config; overdue; for a masked seal, roster and sequences | the round's phase |
| final | round | the sealed round's exact counts and rules |
| reduce, redo | round; each layer's result | or deletes that result |
| publish | round; storage; config | the next round, the version; deletes the work |
| revert | round; config; the older version | config, so that the round ends with that version's weights |
| operate | the record; each version that it names | config, the release, or a version's scores |
| command | what its mark covers; those of its change | the last few commands, with the change |
| prune | config; release; each entry | versions' entries, or deletes them |
| judged | how far it had got; the latest entry | a comparison's result, under the weights that lost |
| keys | round; secrets | secrets |
| restore | no round; the restore's mark | the mark, and then old versions' records |
| rescue | no such rescue | the mark that the ledger may have gone back; fences every model's members |
| recall | round; the rescue's mark | versions' entries, as the storage nodes have them |
| jump | round; config; storage; the mark | a version under a new number, and its round; deletes the work |
| models | the list of models; the rescue's mark; a deleted one's round | that list; deletes its records |
| add | that list and mark; storage; the first model's config, secrets, seal | another's first records |
| admit | no round; no restore; the early makers | the early makers |
| init | no round; storage; the restore's mark; the early makers | the first records; deletes those two |
| epoch, nodes | storage | the list of storage nodes; notes the node's start |
| start | | a note of a ledger node's start |
| turns | round; the note | a note of how one maker's phones say that their turns ended |
| backup, forget | | notes the last backup, or deletes the note of an absence |

"Me" is the sender's member key, so nothing that a fenced incarnation sends can land. "Storage" is the epoch:
a node that lost blobs has raised it. Each transaction changes a key that it compares, or repeats harmlessly,
so a copy that arrives late does nothing. Whatever adds or deletes a member also rewrites the roster.
"""

import dataclasses
from collections.abc import Iterable, Mapping, Sequence
from typing import Literal, NamedTuple, Protocol

from msgspec.json import encode
from msgspec.structs import replace

from layerfold.protocol import names, records
from layerfold.protocol.channels import Channels
from layerfold.protocol.commands import REMEMBERED, Done
from layerfold.protocol.operator import Absence, Evaluation, EvaluationWatch, LastBackup
from layerfold.protocol.receipt_table import Table
from layerfold.protocol.scores import Judged
from layerfold.protocol.shipping import Shipping
from layerfold.protocol.turn_reports import Day
from layerfold.storage.interfaces import Snapshot, Span, Transaction, under

Guards = dict[str, int]

SHARE_SLOTS = 32

_NEW_ROSTER = {records.ROSTER: b""}
_NEVER_WRITTEN = "none"
_OF_A_MEMBER = records.MEMBER, records.BEAT, records.TRAFFIC
_EVERY_MEMBER = tuple(map(under, _OF_A_MEMBER))


class Seen(Protocol):
    """The ledger as it was read."""

    def revision_of(self, key: str, /) -> int: ...


def unchanged(seen: Seen, *keys: str) -> Guards:
    return {key: seen.revision_of(key) for key in keys}


def _keys_of(incarnations: Iterable[str]) -> list[str]:
    return [prefix + name for name in incarnations for prefix in _OF_A_MEMBER]


def nothing() -> Transaction:
    """A read that comes after this goes through etcd's log, where even a paused member cannot be behind."""
    return Transaction("read", {}, {}, [_NEVER_WRITTEN])


def together(first: Transaction, rider: Transaction) -> Transaction:
    return dataclasses.replace(
        first,
        guards={**rider.guards, **first.guards},
        puts={**rider.puts, **first.puts},
        deletes=[*first.deletes, *rider.deletes],
        is_provisional=first.is_provisional and rider.is_provisional,
    )


def joint(label: str, first: Transaction, other: Transaction) -> Transaction:
    """Of two models. The first has all that `nothing` would add."""
    deletes = [*first.deletes, *(other.deletes if other.puts else ())]
    return dataclasses.replace(together(first, other), label=label, deletes=deletes)


def upgrade(seen: Seen, opened: records.Round, ledger_format: int) -> Transaction:
    """An older aggregator exits when it reads the new format. What it committed stays.

    It cannot lower the cluster's format, since nobody finishes an upgrade beside so old a round.
    """
    raised = replace(opened, format=ledger_format, opened_in=opened.first_format)
    puts = {records.ROUND: encode(replace(raised, was_sealed_at_upgrade=opened.phase == "sealed"))}
    puts[records.FORMAT] = encode(ledger_format)
    deletes = [*_EVERY_MEMBER, under(records.REDUCED)]
    return Transaction("upgrade", unchanged(seen, records.ROUND), puts | _NEW_ROSTER, deletes, records.ROUND)


def finish_upgrade(seen: Seen, ledger_format: int) -> Transaction:
    """The write fails if a server has come since, only to spare that one, which could read nothing more."""
    guards = unchanged(seen, records.FORMAT, records.ROSTER, records.STORAGE, records.RESCUE)
    return Transaction("finish", guards, {records.FORMAT: encode(ledger_format)}, witness=records.FORMAT)


def join(
    seen: Seen,
    new_id: str,
    me: records.Member,
    former_ids: Iterable[str],
    fingerprint: str,
    said: records.Beat,
) -> Transaction:
    """A close must go on waiting for what the former ids had, so the first beat is a real one."""
    puts = {records.MEMBER + new_id: encode(me), records.BEAT + new_id: encode(said)}
    if not seen.revision_of(records.SEAL):
        puts[records.SEAL] = encode(fingerprint)
    guards = unchanged(seen, records.SEAL) | {records.MEMBER + new_id: 0}
    return Transaction("join", guards, puts | _NEW_ROSTER, _keys_of(former_ids))


def first_seal(fingerprint: str) -> Transaction:
    return Transaction("first seal", {records.SEAL: 0}, {records.SEAL: encode(fingerprint)})


def unseal(live: Snapshot, fingerprint: str | None = None) -> Transaction:
    """With no `fingerprint`, the next aggregator to join sets that of its own key."""
    sequences = (records.SEQUENCE + one for one in live.decoded_under(records.MEMBER, records.Member))
    guards = unchanged(live, records.ROUND, records.SEAL, records.ROSTER, *sequences)
    if fingerprint:
        puts = {records.SEAL: encode(fingerprint)} | _NEW_ROSTER
        return Transaction("unseal", guards, puts, _EVERY_MEMBER, records.SEAL)
    marked = {records.ROSTER: encode(live.revision)}
    return Transaction("unseal", guards, marked, [records.SEAL, *_EVERY_MEMBER], records.ROSTER)


def beat(
    me: Guards,
    my_id: str,
    said: records.Beat,
    traffic: records.Traffic | None = None,
    clock: records.Clock | None = None,
    digest: Mapping[str, bytes] = {},
) -> Transaction:
    puts = {records.BEAT + my_id: encode(said), **digest}
    if traffic:
        puts[records.TRAFFIC + my_id] = encode(traffic)
    return Transaction("beat", me, puts | ({records.CLOCK: encode(clock)} if clock else {}))


def _absent_key(absence: Absence) -> str:
    return records.ABSENT + absence.name + (f"/{absence.among}" if absence.among > 1 else "")


def _noted(absence: Absence) -> dict[str, bytes]:
    return {_absent_key(absence): encode(absence)}


def fence(seen: Seen, me: Guards, member: str, absence: Absence) -> Transaction:
    guards = me | unchanged(seen, records.BEAT + member)
    puts = _noted(absence) | _NEW_ROSTER
    return Transaction("fence", guards, puts, _keys_of([member]), _absent_key(absence))


def leave(my_ids: Iterable[str], absence: Absence) -> Transaction:
    return Transaction("leave", {}, _noted(absence) | _NEW_ROSTER, _keys_of(my_ids))


def leave_drained(my_ids: Iterable[str], name: str) -> Transaction:
    """Nobody is to miss this aggregator, even if an earlier life under its name was lost."""
    return Transaction("leave", {}, _NEW_ROSTER, [*_keys_of(my_ids), records.ABSENT + name])


def forget(absent: Iterable[str], guards: Mapping[str, int] = {}) -> Transaction:
    return Transaction("forget", guards, {}, [records.ABSENT + name for name in absent])


def lead(seen: Seen, me: Guards, my_id: str) -> Transaction:
    guards = me | unchanged(seen, records.LEADER)
    return Transaction("lead", guards, {records.LEADER: encode(my_id)}, witness=records.LEADER)


def seats(seen: Seen, me: Guards, changes: Mapping[str, tuple[int, int]]) -> Transaction:
    """`changes` gives each request's revision and its new count, by its key."""
    guards = me | unchanged(seen, records.ROUND) | {key: revision for key, (revision, _) in changes.items()}
    return Transaction("seats", guards, {key: encode(count) for key, (_, count) in changes.items()})


def claim(seen: Seen, me: Guards, holder: tuple[str, int], replaces: Mapping[str, int]) -> Transaction:
    """`replaces` gives the revision of each claim, by its key."""
    guards = me | unchanged(seen, records.ROUND) | dict(replaces)
    return Transaction("claim", guards, dict.fromkeys(replaces, encode(holder)))


def provisionally(claims: Transaction, stub: str) -> Transaction:
    """Only these claims can write `stub`, so a commit that compares it lands only where they have."""
    return dataclasses.replace(claims, puts={**claims.puts, stub: b""}, is_provisional=True)


def sweep(end: str) -> Transaction:
    """The claims before `end` are of published rounds, in which no claim can land any more."""
    return Transaction("sweep", {}, {}, [Span(records.CLAIMS, end)])


class Holds(NamedTuple):
    """A change to the records of what an incarnation has stored."""

    puts: dict[str, bytes]
    old_logs: Span


def holds(
    owner: str,
    counted: Sequence[records.Count],
    shares: Mapping[int, records.Share],
    changed_layers: Iterable[int],
    oldest_log: int,
) -> Holds:
    """Layers share a key only in a model that has more of them than a transaction may have keys."""
    puts = {records.COUNTED + owner: encode(counted)}
    for slot in {layer % SHARE_SLOTS for layer in changed_layers}:
        listed = [shares[layer] for layer in range(slot, len(counted), SHARE_SLOTS) if layer in shares]
        puts[f"{records.SUMS}{owner}/{slot}"] = encode(listed)
    return Holds(puts, Span(records.LOG + owner, records.log_key(owner, oldest_log)))


def commit(
    seen: Seen,
    me: Guards,
    name: names.SumName,
    sequence_revision: int,
    receipts: Table,
    stored: Holds,
    log: str | None,
    envelopes: Sequence[str] = (),
) -> Transaction:
    sequence_key = records.SEQUENCE + name.incarnation
    guards = me | unchanged(seen, records.ROUND, records.STORAGE) | {sequence_key: sequence_revision}
    puts = stored.puts | {records.commit_key(*name): receipts.encode(), sequence_key: encode(name.sequence)}
    if log:
        puts[records.log_key(name.incarnation, name.sequence)] = encode([log])
    if envelopes:
        puts[f"{records.ENVELOPES}{name.incarnation}/{name.sequence}"] = encode(envelopes)
    return Transaction("commit", guards, puts, [stored.old_logs])


def replay(seen: Seen, me: Guards, logs: Guards, owner: str, stored: Holds) -> Transaction:
    """`logs` has the revisions of the owner's logs, which all go together. So do format 2's records."""
    guards = me | unchanged(seen, records.ROUND, records.STORAGE) | {max(logs): logs[max(logs)]}
    share = next((key for key in stored.puts if key.startswith(records.SUMS)), "")
    return Transaction("replay", guards, stored.puts, [stored.old_logs, records.SUMS + owner], share)


Move = Literal["close", "reopen", "seal"]


def move(seen: Seen, label: Move, to: records.Round, members: Sequence[str] = ()) -> Transaction:
    """Given members, it lands only if none of them has committed since, and nobody has joined."""
    guards = unchanged(seen, records.ROUND, records.CONFIG, records.OVERDUE)
    if members:
        guards |= unchanged(seen, records.ROSTER, *(records.SEQUENCE + member for member in members))
    return Transaction(label, guards, {records.ROUND: encode(to)}, witness=records.ROUND)


def overdue(seen: Seen, record: records.Overdue) -> Transaction:
    guards = unchanged(seen, records.ROUND, records.OVERDUE)
    return Transaction("overdue", guards, {records.OVERDUE: encode(record)}, witness=records.OVERDUE)


def place(seen: Seen, me: Guards, table: records.Placement) -> Transaction:
    guards = me | unchanged(seen, records.PLACEMENT)
    return Transaction("place", guards, {records.PLACEMENT: encode(table)}, witness=records.PLACEMENT)


def plan(me: Guards, planned: records.Plan) -> Transaction:
    return Transaction("plan", me, {records.PLAN: encode(planned)})


def terms(seen: Seen, name: str, record: bytes) -> Transaction:
    puts = {records.DRAWN: encode(name), records.TERMS: record}
    return Transaction("terms", unchanged(seen, records.ROUND, records.DRAWN), puts)


def noise(
    seen: Seen, leader: str, terms: str | None, maker: str, record: bytes, blobs: Sequence[str]
) -> Transaction:
    """A maker's first stands. Naming the terms again tells every aggregator to look."""
    key, listed = records.NOISE + maker, records.ENVELOPES + records.OF_HOLDER + maker
    guards = unchanged(seen, records.ROUND, records.STORAGE, records.MEMBER + leader) | {key: 0}
    return Transaction("noise", guards, {key: record, listed: encode(blobs), records.DRAWN: encode(terms)})


def later_keys(seen: Seen, terms: str, keys: Sequence[tuple[str, str, str]]) -> Transaction:
    """The list only grows. Naming the terms again tells every aggregator to look."""
    puts = {records.LATER_KEYS: encode(keys), records.DRAWN: encode(terms)}
    return Transaction("later keys", unchanged(seen, records.ROUND, records.LATER_KEYS), puts)


def dropped_keys(seen: Seen, signers: Sequence[tuple[str, int]]) -> Transaction:
    guards = unchanged(seen, records.ROUND, records.DROPPED_KEYS)
    return Transaction("dropped", guards, {records.DROPPED_KEYS: encode(signers)})


def votes(seen: Seen, record: bytes, opened: Mapping[str, bytes]) -> Transaction:
    puts = {records.VOTES: record} | {records.OPENED + maker: one for maker, one in opened.items()}
    return Transaction("votes", unchanged(seen, records.ROUND, records.VOTES), puts)


def final(seen: Seen, record: bytes) -> Transaction:
    return Transaction("final", unchanged(seen, records.ROUND), {records.FINAL: record})


def reduce(seen: Seen, results: Mapping[int, records.Reduced]) -> Transaction:
    """A layer's first result stands. The publisher checks its copies if the epoch has risen since."""
    puts = {f"{records.REDUCED}{layer}": encode(result) for layer, result in results.items()}
    return Transaction("reduce", unchanged(seen, records.ROUND) | dict.fromkeys(puts, 0), puts)


def redo(seen: Seen, work: Seen, layer: int) -> Transaction:
    """For a result whose files are on no node any more."""
    key = f"{records.REDUCED}{layer}"
    return Transaction("redo", unchanged(seen, records.ROUND) | unchanged(work, key), {}, [key])


def publish(seen: Seen, entry: records.VersionEntry, next_round: records.Round) -> Transaction:
    guards = unchanged(seen, records.ROUND, records.STORAGE, records.CONFIG)
    puts = {records.ROUND: encode(next_round), records.version_key(entry.ref.version): encode(entry)}
    deletes = [under(records.WORK), under(records.SEQUENCE)]
    return Transaction("publish", guards, puts, deletes, records.version_key(entry.ref.version))


def revert(seen: Seen, kept: Guards, config: records.Config, asked: records.Revert) -> Transaction:
    """`kept` says that the target has its weights. From here on, retention leaves them."""
    puts = {records.CONFIG: encode(replace(config, ended_round=asked.round, revert=asked))}
    return Transaction("revert", kept | unchanged(seen, records.ROUND, records.CONFIG), puts)


def configure(seen: Seen, config: records.Config, kept: Guards | None = None) -> Transaction:
    """`kept` guards what else the change rests on, such as the weights of a version that it names."""
    return Transaction(
        "operate",
        unchanged(seen, records.CONFIG) | (kept or {}),
        {records.CONFIG: encode(config)},
        witness=records.CONFIG,
    )


def compare(
    seen: Seen, kept: Guards, config: records.Config, last: records.VersionEntry | None
) -> Transaction:
    """`last` is the candidate of the comparison that this one replaces, which now notes it."""
    filing = {records.version_key(last.ref.version): encode(last)} if last else {}
    return together(
        configure(seen, config, kept), Transaction("operate", unchanged(seen, records.ROUND), filing)
    )


def add_runnable(seen: Seen, entry: records.VersionEntry) -> Transaction:
    """The file's round is still open. Storage nodes read old entries again, as they do after a pruning."""
    key = records.version_key(entry.ref.version)
    guards = unchanged(seen, key, records.ROUND, records.STORAGE, records.RESCUE)
    return Transaction("operate", guards, {key: encode(entry), records.PRUNED: b""})


def release(seen: Seen, kept: Guards, shipping: Shipping) -> Transaction:
    return Transaction(
        "operate", unchanged(seen, records.RELEASE) | kept, {records.RELEASE: encode(shipping)}
    )


def score(listed: Guards, evaluation: Evaluation, watch: EvaluationWatch | None) -> Transaction:
    """Its `command` keeps any other score from coming between the read of the watch and this."""
    puts = {records.version_key(evaluation.version, records.EVALUATION): encode(evaluation)}
    return Transaction("operate", listed, puts | ({records.WATCH: encode(watch)} if watch else {}))


def set_channels(seen: Seen, kept: Guards, channels: Channels) -> Transaction:
    """The maker's key is still trusted, and what it copies of the operator's release is still protected."""
    guards = unchanged(seen, records.CONFIG, records.RELEASE, records.CHANNELS) | kept
    return Transaction("operate", guards, {records.CHANNELS: encode(channels)})


def command(marked: Guards, key: str, done: Sequence[Done], change: Transaction | None) -> Transaction:
    noted = Transaction("operate", marked, {key: encode(done[-REMEMBERED:])})
    return dataclasses.replace(together(change, noted) if change else noted, witness=key)


def prune(
    seen: Seen, revisions: Mapping[int, int], entries: Mapping[int, records.VersionEntry | None]
) -> Transaction:
    """None deletes a version's entry, and its scores."""
    guards = unchanged(seen, records.CONFIG, records.RELEASE, records.CHANNELS)
    guards |= {records.version_key(version): revisions[version] for version in entries}
    puts = {records.version_key(version): encode(entry) for version, entry in entries.items() if entry}
    gone = [version for version, entry in entries.items() if entry is None]
    deletes = [
        records.version_key(v, prefix) for v in gone for prefix in (records.VERSION, records.EVALUATION)
    ]
    return Transaction("prune", guards, puts | {records.PRUNED: b""}, deletes)


def keys(seen: Seen, secrets: records.Secrets) -> Transaction:
    return Transaction(
        "keys",
        unchanged(seen, records.ROUND, records.SECRETS),
        {records.SECRETS: encode(secrets)},
        witness=records.SECRETS,
    )


def begin_restore(seen: Seen, mark: bytes) -> Transaction:
    """The deletes go with the mark, so that a delayed copy of them cannot land on what follows."""
    guards = {records.ROUND: 0} | unchanged(seen, records.RESTORE)
    return Transaction(
        "restore", guards, {records.RESTORE: mark}, [under(records.VERSION), under(records.EVALUATION)]
    )


def restore(mark_revision: int, old_records: Mapping[str, bytes]) -> Transaction:
    return Transaction("restore", {records.ROUND: 0, records.RESTORE: mark_revision}, old_records)


def rescue(rescue_id: str, number: int = 0, scopes: Iterable[str] = ()) -> Transaction:
    """`scopes` are those of the models beside the first. The table of placement goes with the members."""
    once = records.RESCUES + rescue_id
    puts = {once: b"", records.RESCUE: encode(records.Rescue(rescue_id, number=number))} | _NEW_ROSTER
    members = (under(records.prefix_of(scope) + records.MEMBER) for scope in scopes)
    return Transaction("rescue", {once: 0}, puts, [*_EVERY_MEMBER, *members, records.PLACEMENT])


def recall(seen: Seen, puts: Mapping[str, bytes], gone: int | None = None) -> Transaction:
    """`gone` is a version of which nothing is left."""
    prefixes = () if gone is None else (records.VERSION, records.EVALUATION)
    deletes = [records.version_key(gone or 0, prefix) for prefix in prefixes]
    return Transaction("recall", unchanged(seen, records.ROUND, records.RESCUE), puts, deletes)


def jump(
    seen: Seen,
    entry: records.VersionEntry,
    next_round: records.Round,
    config: records.Config,
    more: Mapping[str, bytes],
    *gone: str,
) -> Transaction:
    """Drops the round that was open, and fences its members."""
    guards = unchanged(seen, records.ROUND, records.CONFIG, records.STORAGE, records.RESCUE, *more)
    entry = replace(entry, kit=config.kit)
    puts = {records.version_key(entry.ref.version): encode(entry), records.ROUND: encode(next_round)}
    puts |= {records.CONFIG: encode(config), records.PRUNED: b"", **more} | _NEW_ROSTER
    deletes = map(under, (records.WORK, records.SEQUENCE, *_OF_A_MEMBER))
    return Transaction("jump", guards, puts, [*deletes, *gone], records.version_key(entry.ref.version))


def models(
    seen: Seen, listed: records.Models, deleted_scope: str = "", its_keys: Iterable[str] = ()
) -> Transaction:
    deletes = [under(records.prefix_of(deleted_scope))] if deleted_scope else []
    guards = unchanged(seen, records.MODELS, records.RESCUE, *its_keys)
    return Transaction("models", guards, {records.MODELS: encode(listed)}, deletes)


def add_model(first: Snapshot, scope: str, own: Mapping[str, bytes]) -> Transaction:
    """It has copied the first model's makers and keys. The list is written again, so that servers notice."""
    shared = records.MODELS, records.RESCUE, records.STORAGE, records.CONFIG, records.SECRETS, records.SEAL
    seal = {records.SEAL: found.value} if (found := first.entries.get(records.SEAL)) else {}
    puts = {records.prefix_of(scope) + key: value for key, value in {**own, **seal}.items()}
    return Transaction(
        "add", unchanged(first, *shared), puts | {records.MODELS: first.entries[records.MODELS].value}
    )


def admit_early(seen: Seen, makers: Mapping[str, Mapping[str, str]]) -> Transaction:
    guards = {records.ROUND: 0, records.RESTORE: 0} | unchanged(seen, records.EARLY_MAKERS)
    return Transaction("admit", guards, {records.EARLY_MAKERS: encode(makers)})


def init(seen: Seen, first_records: Mapping[str, bytes]) -> Transaction:
    """The epoch was read before the files were written, so a node that was wiped since then fails this."""
    guards = unchanged(seen, records.ROUND, records.STORAGE, records.RESTORE, records.EARLY_MAKERS)
    return Transaction("init", guards, first_records, [records.RESTORE, records.EARLY_MAKERS])


def epoch(seen: Seen, storage: records.StorageMap, name: str, starts: Sequence[float]) -> Transaction:
    puts = {records.STORAGE: encode(storage), records.STARTS + name: encode(starts)}
    return Transaction("epoch", unchanged(seen, records.STORAGE), puts)


def started(name: str, starts: Sequence[float]) -> Transaction:
    """For a ledger node, whose start says nothing about blobs."""
    return Transaction("start", {}, {records.STARTS + name: encode(starts)})


def searched(up_to: int) -> Transaction:
    return Transaction("searched", {}, {records.SEARCHED: encode(up_to)}, [records.JUDGED])


def judged(seen: Seen, listed: str, through: int, lists: Mapping[str, Sequence[Judged]]) -> Transaction:
    """`listed` is a key of the model's, so nothing is left of one that has just been deleted."""
    puts = {key: encode(some) for key, some in lists.items() if some} | {records.JUDGED: encode(through)}
    cleared = [key for key, some in lists.items() if not some]
    return Transaction("judged", unchanged(seen, records.JUDGED, listed), puts, cleared)


def turns(seen: Seen, key: str, days: Sequence[Day]) -> Transaction:
    return Transaction("turns", unchanged(seen, key, records.ROUND), {key: encode(days)})


def backed_up(finished: LastBackup) -> Transaction:
    return Transaction("backup", {}, {records.BACKUP: encode(finished)})


def reshape(
    storage_revision: int, storage: records.StorageMap, retired: dict[str, str], added: Iterable[str] = ()
) -> Transaction:
    """The starts of an earlier node are not held against one that is `added` under its name."""
    puts = {records.STORAGE: encode(storage), records.RESHAPED: encode(retired)}
    starts = [records.STARTS + name for name in added]
    return Transaction("nodes", {records.STORAGE: storage_revision}, puts, starts)


def begin_change(storage_revision: int, storage: records.StorageMap, retired: dict[str, str]) -> Transaction:
    """Of the lists as they are. It shuts out other changes, and has every node check its pieces."""
    same = reshape(storage_revision, storage, retired)
    return Transaction(same.label, same.guards, {**same.puts, records.CHANGING: b""})


def end_change(
    begun_revision: int, storage: records.StorageMap, retired: dict[str, str], added: Iterable[str]
) -> Transaction:
    new = reshape(begun_revision, storage, retired, added)
    guards = {**new.guards, records.CHANGING: begun_revision}
    return Transaction(new.label, guards, new.puts, [*new.deletes, records.CHANGING])
