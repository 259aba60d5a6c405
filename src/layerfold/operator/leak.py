"""Replaces every secret that a server, a backup or the operator's folder held.

The order matters. The open round is published while its seal key still works. The signing keys go last,
because until every storage node has the new authority, a thief's certificate reads the ledger. A folder
of notes marks how far it got, so the command can be run again.
"""

import asyncio
import shutil
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import catalogue, deployment, rekey
from layerfold.operator.settings import OperatorSettings
from layerfold.privacy import losses
from layerfold.protocol import keyring, records, tokens
from layerfold.storage import Cluster, connect, membership, transactions
from layerfold.storage.interfaces import Ledger, Snapshot, under
from layerfold.support import files
from layerfold.trust import authority, keys, seal

NOTES = "replacing"
_POLL_S = 0.5


async def replace_all(
    folder: Path,
    settings: OperatorSettings,
    root: Ed25519PrivateKey,
    patience_s: float,
    say: Callable[[str], None],
) -> keyring.Keyring:
    """`folder` is the one that `certs` wrote. The cluster is left paused."""
    notes, key_path = folder / NOTES, settings.key_path
    if not all((folder / name).exists() for name in (deployment.HOSTS_FILE, "authority")):
        raise LayerfoldError(f"{folder} is not a folder that `layerfold certs` wrote, with its authority")
    if not (settings.cluster_tls and Path(settings.cluster_tls.cert).is_relative_to(folder.resolve())):
        raise LayerfoldError(f"use the settings in {folder / 'operator'}, whose certificate this replaces")

    async def until(awaited: str, step: Callable[[Cluster], Awaitable[None]]) -> None:
        deadline_s, told = time.monotonic() + patience_s, False
        while True:
            try:
                async with connect(settings.storage, settings.cluster_tls) as cluster:
                    return await step(cluster)
            except Unavailable as error:
                if time.monotonic() >= deadline_s:
                    raise Unavailable(f"{error}. {awaited} Then run this again") from None
            if not told:
                told = True
                say(awaited)
            await asyncio.sleep(_POLL_S)

    async def stop_rounds(cluster: Cluster) -> None:
        seen = await cluster.ledger.read(under(records.LIVE))
        rekey.check_root(tokens.public_hex(root), *_records(seen), new_root=False)
        await _reseal(cluster.ledger, seen, notes)

    async def replace_signing_keys(cluster: Cluster) -> None:
        nodes, found = await membership.survey(cluster)
        voters = cluster.peers.map.voters
        done = {name for name, info in found.items() if info.serving or name not in voters}
        if behind := sorted(nodes.keys() - done):
            raise Unavailable(f"{', '.join(behind)} does not serve under the new authority")
        # The thief could write until now.
        await _reseal(cluster.ledger, await cluster.ledger.read(under(records.LIVE)), notes)
        await catalogue.set_operators(cluster.ledger, keys.trusted(keys.load_key(key_path)))
        authorities = authority.certificates_in(Path(settings.ca)) if settings.ca else ""
        rings.append(await rekey.endorse(cluster.ledger, root, authorities, new_keys=True))

    rings: list[keyring.Keyring] = []
    if not (notes / "stopped").exists():
        await until("Waiting for an aggregator to publish the open round.", stop_rounds)
        files.write(notes / "stopped", b"")
    if not (notes / "written").exists():
        _write_files(folder, notes, key_path)
        files.write(notes / "written", b"")
    await until(
        f"Copy each folder in {folder / 'hosts'} to /etc/layerfold on its host, and restart its servers.",
        replace_signing_keys,
    )
    shutil.rmtree(notes)
    return rings[0]


def _records(seen: Snapshot) -> tuple[records.Config, records.Secrets]:
    catalogue.current_round(seen)
    return seen.required(records.CONFIG, records.Config), seen.required(records.SECRETS, records.Secrets)


async def _reseal(ledger: Ledger, seen: Snapshot, notes: Path) -> None:
    """Pause, and admit only aggregators with the new seal key, once no update rests on the old one."""
    config, number = _records(seen)[0], catalogue.current_round(seen).number
    fingerprint = seal.load(seal.create_if_absent(notes / seal.FILE_NAME)).fingerprint
    is_done = seen.decoded(records.SEAL, str) == fingerprint
    has_updates = not is_done and bool(seen.decoded_under(records.SEQUENCE, int))
    if has_updates:
        losses.require_that_round_may_end(config.loss, config.settings.budget)
    wanted = replace(config, paused=True, ended_round=number if has_updates else config.ended_round)
    if wanted != config and not await ledger.write(transactions.configure(seen, wanted)):
        raise Unavailable("the settings changed meanwhile")
    if has_updates:
        raise Unavailable(f"round {number} is not published yet")
    if not is_done and not await ledger.write(transactions.unseal(seen, fingerprint)):
        raise Unavailable("the round moved on meanwhile")


def _write_files(folder: Path, notes: Path, operator_key: Path) -> None:
    try:
        kept = folder / "operator" / seal.FILE_NAME
        for old in (operator_key, kept, *folder.glob(f"hosts/*/{seal.FILE_NAME}")):
            old.unlink(missing_ok=True)
        keys.create_key(operator_key)
        files.write(kept, (notes / seal.FILE_NAME).read_bytes(), secret=True)
        authority.Authority.replace(folder / "authority")
    except OSError as error:
        raise LayerfoldError(f"cannot write the new keys: {error}") from None
    deployment.write(folder, deployment.read_hosts(folder))
