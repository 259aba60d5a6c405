"""Has the offline root key vouch for the cluster's keys, and replaces them, straight on the ledger."""

import contextlib
import os
import time
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator.catalogue import current_round
from layerfold.protocol import commands, keyring, numbering, records, tokens
from layerfold.protocol.messages import SignedKeyring
from layerfold.protocol.names import FIRST_SCOPE
from layerfold.protocol.privacy import Loss
from layerfold.storage import every_model, paging, scopes, transactions
from layerfold.storage.interfaces import Ledger, Snapshot, Transaction
from layerfold.support import files

_ATTEMPTS = 30
Signers = tuple[tuple[str, int], ...]
ClusterChoice = Callable[[str, bool], str]
"""Is given the cluster's id, and whether the root has vouched for it."""


def _public(private: bytes) -> str:
    return tokens.public_hex(Ed25519PrivateKey.from_private_bytes(private))


def _is_known_replaced(secrets: records.Secrets, loss: Loss | None) -> bool:
    return loss is not None and loss.replaced_key == _public(secrets.manifest_key)


def _records(seen: Snapshot) -> tuple[records.Secrets, Loss | None]:
    return seen.required(records.SECRETS, records.Secrets), seen.required(records.CONFIG, records.Config).loss


def were_replaced(every: every_model.EveryModel) -> bool:
    """The models share their signing key, so what one's later versions show of it holds for all."""
    return any(_is_known_replaced(*_records(seen)) for seen in every.having(records.SECRETS).values())


def _gaps(
    secrets: records.Secrets, open_round: int, loss: Loss | None, listed: Collection[int]
) -> Iterator[tuple[int, int]]:
    """Keys that came back may have been withdrawn in the lost rounds.

    For each loss in their time: the last round known to be theirs, and the last before they signed again.
    """
    if not secrets.may_be_replaced:
        return
    since = max((old.last_round for old in secrets.retired), default=0)
    for first, last in secrets.lost_rounds:
        if loss and (first, last) == secrets.lost_rounds[-1]:  # Nothing is counted before `resume`.
            shown, last = 0 if _is_known_replaced(secrets, loss) else loss.version, open_round
        else:
            shown = max((version for version in listed if version < last), default=0)
        was_open = max(first, since)
        # An earlier rescue signs what it finds anew, so across a jump the disks no longer show whose it was.
        own = was_open if numbering.may_have_jumped(was_open, shown) else max(was_open, shown)
        if own < last:
            yield own, last


def with_new_keys(
    secrets: records.Secrets,
    open_round: int,
    loss: Loss | None = None,
    listed: Collection[int] = (),
    manifest_key: bytes = b"",
) -> records.Secrets:
    """The new key takes the rounds that the old one may not have had. `listed` has the ledger's versions."""
    keys = {"ticket_key": os.urandom(32), "manifest_key": manifest_key or os.urandom(32)}
    ends = dict[int, bytes]()
    for own, last in _gaps(secrets, open_round, loss, listed):
        ends |= {own: secrets.manifest_key, last: keys["manifest_key"]}
    ends.setdefault(open_round, secrets.manifest_key)  # Versions up to the last entry are signed again.
    old = (records.RetiredKeys(secrets.ticket_key, key, last) for last, key in ends.items())
    return replace(secrets, **keys, retired=(*secrets.retired, *old), may_be_replaced=False)


def keyring_of(secrets: records.Secrets, authorities: str, number: int, open_round: int) -> keyring.Keyring:
    """A thief may have written to the ledger, so no earlier key is ever vouched for beyond the open round."""
    return keyring.Keyring(
        number=number,
        manifest_key=_public(secrets.manifest_key),
        earlier_keys=tuple(
            keyring.EarlierKey(_public(old.manifest_key), min(old.last_round, open_round))
            for old in secrets.retired
        ),
        authorities=authorities,
    )


def _signers(secrets: records.Secrets, open_round: int) -> Signers:
    own = (old for old in secrets.retired if old.last_round >= 0)
    return tuple((_public(old.manifest_key), min(old.last_round, open_round)) for old in own)


def last_signers(seen: Snapshot) -> Signers:
    """Of a model that gets no more rounds. Lost ones go to a key that nobody keeps."""
    (secrets, loss), open_round = _records(seen), current_round(seen).number
    return _signers(with_new_keys(secrets, open_round, loss), open_round)


def with_model(ring: keyring.Keyring, scope: str, signers: Signers) -> keyring.Keyring:
    """A round has the first key that reaches it. A model's own lost rounds may need entries of their own."""
    entries, place = list(ring.earlier_keys), 0
    for key, last_round in signers:
        place = next((i for i in range(place, len(entries)) if entries[i].key == key), len(entries))
        entry = entries[place] if place < len(entries) else keyring.EarlierKey(key, 0)
        last_rounds = entry.last_rounds | {scope: last_round}
        entries[place : place + 1] = [replace(entry, last_rounds=last_rounds)]
        place += 1
    return replace(ring, earlier_keys=tuple(entries))


def _next_number(secrets: records.Secrets, root_key: str) -> int:
    """The clock stands in for a number that a backup missed, where the note of it is lost too."""
    last = 0
    with contextlib.suppress(LayerfoldError):
        last = keyring.verify(secrets.keyring, root_key).number
    return max(int(time.time()), last + 1)


def noted_number(root: Path, warn: Callable[[str], None], least: int) -> int:
    """A keyring's number must be above any that a phone has, so the last is noted beside the root key."""
    path = Path(f"{root}.number")
    try:
        number = max(least, int(path.read_text(encoding="utf-8-sig")) + 1 if path.exists() else 0)
    except (OSError, ValueError) as error:
        raise LayerfoldError(f"cannot read the last keyring's number from {path}: {error}") from None
    try:
        files.write(path, f"{number}\n".encode())
    except OSError as error:
        warn(f"Cannot write {path} ({error.strerror}): put {number} in it yourself.")
    return number


def noted_cluster(
    root: Path, warn: Callable[[str], None], chosen: str | None, found: str, is_vouched: bool
) -> str:
    """Return the id to sign. The clusters that a root key serves are noted beside it.

    Under one root, either cluster's keys could speak for the other to a phone that has met neither.
    """
    path = Path(f"{root}.clusters")
    try:
        served = path.read_text(encoding="utf-8-sig").split() if path.exists() else []
    except (OSError, ValueError) as error:
        raise LayerfoldError(f"cannot read the root key's clusters from {path}: {error}") from None
    if (cluster := chosen or found) in served:
        return cluster
    if served and not (chosen or is_vouched):
        raise LayerfoldError(
            f"that root key serves the cluster {', '.join(served)}, and this is {found}. Give it a root of "
            f"its own, from `layerfold keys generate FILE`. If it is that cluster, "
            f"pass --cluster {served[-1]}. "
            f"To share the root, pass --cluster {found}, and have every app pin its cluster"
        )
    if served:
        warn(f"The root key also serves the cluster {', '.join(served)}: have every app pin its cluster.")
    try:
        files.write(path, "".join(f"{one}\n" for one in (*served, cluster)).encode())
    except OSError as error:
        warn(f"Cannot write {path} ({error.strerror}): add {cluster} to it yourself.")
    return cluster


def check_root(root_key: str, config: records.Config, secrets: records.Secrets, new_root: bool) -> None:
    if any(root_key in keys.values() for keys in (config.operators, *config.makers.values())):
        raise LayerfoldError("that key signs tokens. The root must be a key of its own, kept offline")
    if secrets.keyring and secrets.keyring.root_key != root_key and not new_root:
        raise LayerfoldError(
            f"apps trust the root key {secrets.keyring.root_key}, and this is another. "
            "--new-root takes it anyway, and locks out every app until it ships with the new one"
        )


async def endorse(
    ledger: Ledger,
    root: Ed25519PrivateKey,
    authorities: str,
    number_from: Callable[[int], int] = int,
    *,
    new_keys: bool,
    new_root: bool = False,
    never_leaked: bool = False,
    cluster_from: ClusterChoice = lambda found, _: found,
) -> keyring.Keyring:
    known = list[SignedKeyring | None]()
    for _ in range(_ATTEMPTS):
        every = await every_model.read(ledger, records.ROUND, records.SECRETS, records.CONFIG)
        open_round, models = current_round(every.cluster).number, every.having(records.ROUND)
        before, root_key = _records(every.cluster)[0], tokens.public_hex(root)
        if before.keyring not in (known := known or [before.keyring]):
            raise commands.overtaken("another keyring")
        check_root(root_key, every.cluster.required(records.CONFIG, records.Config), before, new_root)
        if not new_keys:
            _require_unreplaced(every, never_leaked)
        after, manifest_key = dict[str, records.Secrets](), os.urandom(32)
        for scope, seen in models.items():
            secrets, loss = _records(seen)
            if new_keys:
                own = scopes.ledger_of(ledger, scope)
                listed = await paging.by_version(own) if secrets.may_be_replaced else {}
                secrets = with_new_keys(
                    secrets, current_round(seen).number, loss, listed.keys(), manifest_key
                )
            after[scope] = replace(secrets, may_be_replaced=False)
        is_vouched = before.keyring is not None and keyring.is_of(before.keyring, root_key)
        cluster = cluster_from(keyring.cluster_id(before.keyring, before.first_key), is_vouched)
        ring = keyring_of(
            after[FIRST_SCOPE], authorities, number_from(_next_number(before, root_key)), open_round
        )
        ring = replace(ring, cluster=cluster)
        for scope in filter(None, models):
            ring = with_model(ring, scope, _signers(after[scope], current_round(models[scope]).number))
        for scope, signers in every.listed.signers.items():
            if scope not in every.listed.every_scope:
                ring = with_model(
                    ring, scope, signers[:-1] if signers[-1][0] == ring.manifest_key else signers
                )
        known.append(signed := keyring.sign(ring, root))
        if await _store(ledger, every, after, signed):
            return ring
    raise Unavailable("the round kept changing: try again")


def _require_unreplaced(every: every_model.EveryModel, never_leaked: bool) -> None:
    if were_replaced(every):
        raise LayerfoldError(
            "a later version or backup shows that these keys were replaced: "
            "run `layerfold keys replace ROOT_KEY`"
        )
    if _records(every.cluster)[0].may_be_replaced and not never_leaked:
        raise LayerfoldError(
            "these keys came back with a backup or an old disk, and may have leaked and been replaced "
            "since: run `layerfold keys replace ROOT_KEY`, which also endorses"
        )


async def _store(
    ledger: Ledger, every: every_model.EveryModel, after: dict[str, records.Secrets], signed: SignedKeyring
) -> bool:
    """All keys change at once. If so many copies of the keyring do not fit beside them, those follow."""

    def change(holders: Collection[str]) -> Transaction:
        own = {
            scope: replace(one, keyring=signed if scope in holders else None) for scope, one in after.items()
        }
        return every.as_one({scope: transactions.keys(every.seen[scope], one) for scope, one in own.items()})

    if every_model.fits(whole := change(after)):
        return bool(await ledger.write(whole))
    if not await ledger.write(change([FIRST_SCOPE])):
        return False
    for own in (scopes.ledger_of(ledger, scope) for scope in after if scope):
        try:
            await _give_keyring(own, signed)
        except Unavailable as error:
            raise Unavailable(
                f"{error}. Some models lack the keyring: run `layerfold keys endorse ROOT_KEY`"
            ) from None
    return True


async def _give_keyring(ledger: Ledger, signed: SignedKeyring) -> None:
    for _ in range(_ATTEMPTS):
        seen = await ledger.read(records.ROUND, records.SECRETS)
        if (secrets := seen.decoded(records.SECRETS, records.Secrets)) is None or secrets.keyring:
            return
        await ledger.write(transactions.keys(seen, replace(secrets, keyring=signed)))
    raise Unavailable("the round kept changing")
