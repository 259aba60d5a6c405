"""Replaces every secret that a server, a backup or the operator's folder held.

The order matters. The open round is published while its seal key still works. The signing keys go last,
because until every storage node has the new authority, a thief's certificate reads the ledger. A folder
of notes marks how far it got, so the command can be run again. They count only while the cluster stands
where they left it: once it has gone on, the keys that they made may have leaked in turn.
"""

import asyncio
import shutil
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import NamedTuple, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct, json
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import catalogue, deployment, ending, rekey
from layerfold.operator.settings import OperatorSettings
from layerfold.privacy import lost_rounds
from layerfold.protocol import keyring, names, receipt_table, records, tokens
from layerfold.storage import Cluster, connect, every_model, membership, paging, scopes, transactions
from layerfold.storage.every_model import EveryModel
from layerfold.storage.interfaces import Ledger, Snapshot, under
from layerfold.support import files
from layerfold.trust import authority, keys, seal

NOTES = "replacing"
_POLL_S = 0.5

T = TypeVar("T")


class _Stopped(Struct, frozen=True):
    """Where the first step left the cluster."""

    round: int = 0
    """The sum of all models' open rounds."""
    secrets_revision: int = 0
    authority: str = ""
    """A hash of the one that was to be replaced."""


class Replaced(NamedTuple):
    ring: keyring.Keyring
    notes: list[str]
    """About keys that only the operator can replace."""


async def replace_all(
    folder: Path,
    settings: OperatorSettings,
    root: Ed25519PrivateKey,
    number_from: Callable[[int], int],
    patience_s: float,
    say: Callable[[str], None],
    confirm: Callable[[str], None],
    cluster_from: rekey.ClusterChoice = lambda found, _: found,
) -> Replaced:
    """`folder` is the one that `certs` wrote. The cluster is left paused. `confirm` raises for a no."""
    notes, key_path = folder / NOTES, settings.key_path
    if not all((folder / name).exists() for name in (deployment.HOSTS_FILE, "authority")):
        raise LayerfoldError(f"{folder} is not a folder that `layerfold certs` wrote, with its authority")
    if not (
        settings.cluster_tls and Path(settings.cluster_tls.cert).resolve().is_relative_to(folder.resolve())
    ):
        raise LayerfoldError(f"use the settings in {folder / 'operator'}, whose certificate this replaces")
    if settings.ca and not Path(settings.ca).resolve().is_relative_to(folder.resolve()):
        _refuse_an_old_authority(Path(settings.ca), folder)

    async def until(awaited: str, step: Callable[[Cluster], Awaitable[T]]) -> T:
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

    async def stop_rounds(cluster: Cluster) -> _Stopped:
        every = await every_model.read(cluster.ledger, under(records.LIVE))
        rekey.check_root(tokens.public_hex(root), *_records(every.cluster), new_root=False)
        nodes, found = await membership.survey(cluster)
        if silent := sorted(nodes.keys() - found.keys()):
            raise LayerfoldError(
                f"no key was replaced, because {', '.join(silent)} does not answer, and every node must take "
                "the new authority. Start it or run `layerfold nodes retire NAME`, and then run this again"
            )
        await _reseal(cluster.ledger, every, seal.create_if_absent(notes / seal.FILE_NAME), confirm)
        return _standing(every, _authority(folder))

    async def replace_signing_keys(cluster: Cluster) -> keyring.Keyring | None:
        nodes, found = await membership.survey(cluster)
        voters = cluster.peers.map.voters
        done = {name for name, info in found.items() if info.serving or name not in voters}
        if behind := sorted(nodes.keys() - done):
            raise Unavailable(f"{', '.join(behind)} does not serve under the new authority")
        every = await every_model.read(cluster.ledger, under(records.LIVE))
        is_paused = all(_records(seen)[0].paused for seen in every.having(records.ROUND).values())
        if earlier and not (is_paused and _standing(every, earlier.authority) == earlier):
            return None
        await _reseal(cluster.ledger, every, notes / seal.FILE_NAME, confirm)  # The thief could still write.
        await catalogue.set_operators(cluster.ledger, keys.trusted(keys.load_key(key_path)))
        authorities = authority.certificates_in(Path(settings.ca)) if settings.ca else ""
        return await rekey.endorse(
            cluster.ledger, root, authorities, number_from, new_keys=True, cluster_from=cluster_from
        )

    earlier = _earlier_run(notes, _authority(folder))
    if earlier:
        say("Going on with an earlier run. If the keys that it made have leaked too, run this once more.")
    while True:
        if not earlier:
            _clear(notes)
            stopped = await until("Waiting for an aggregator to publish the open round.", stop_rounds)
            files.write(notes / "stopped", json.encode(stopped))
        if not (notes / "written").exists():
            _write_files(folder, notes, key_path)
            files.write(notes / "written", b"")
        copy = (
            f"Copy each folder in {folder / 'hosts'} to /etc/layerfold on its host, and restart its servers."
        )
        left = deployment.left_to_replace(folder)
        if ring := await until(" ".join([copy, deployment.PROXIES, *left]), replace_signing_keys):
            _clear(notes)
            return Replaced(ring, left)
        say("The cluster has gone on since that run, so every key is replaced again.")
        earlier = None


def _refuse_an_old_authority(ca: Path, folder: Path) -> None:
    """The new keyring tells phones to trust what is in that file, which `certs` does not write."""
    if authority.holds_one_of_ours(ca):
        raise LayerfoldError(
            f"no key was replaced, because `ca` in the operator's settings is {ca}, which would keep the "
            f"leaked authority. Name {folder / 'operator' / authority.CA_FILE} there, and try again"
        )


def _authority(folder: Path) -> str:
    path = folder / "authority" / authority.CA_FILE
    return names.digest(path.read_bytes()) if path.exists() and path.with_suffix(".key").exists() else "none"


def _standing(every: EveryModel, old_authority: str) -> _Stopped:
    rounds = sum(catalogue.round_to_configure(seen).number for seen in every.having(records.ROUND).values())
    return _Stopped(rounds, every.cluster.revision_of(records.SECRETS), old_authority)


def _earlier_run(notes: Path, authority_now: str) -> _Stopped | None:
    """One that had not touched the authority can begin again, and must: rounds may have run since."""
    if not all((notes / name).exists() for name in ("stopped", seal.FILE_NAME)):
        return None
    stopped = json.decode((notes / "stopped").read_bytes() or b"{}", type=_Stopped)
    return stopped if stopped.authority != authority_now else None


def _clear(notes: Path) -> None:
    """The first of them to go makes the rest void."""
    if notes.exists():
        (notes / "stopped").unlink(missing_ok=True)
        shutil.rmtree(notes)


def _records(seen: Snapshot) -> tuple[records.Config, records.Secrets]:
    return seen.required(records.CONFIG, records.Config), seen.required(records.SECRETS, records.Secrets)


async def _reseal(ledger: Ledger, every: EveryModel, new_key: Path, confirm: Callable[[str], None]) -> None:
    """Pause, and admit only aggregators with the new seal key, once no update rests on the old one."""
    fingerprint, pauses, seals, awaited, costs = seal.load(new_key).fingerprint, {}, {}, [], []
    for scope, seen in every.having(records.ROUND).items():
        config, opened = _records(seen)[0], catalogue.round_to_configure(seen)
        wanted = replace(config, paused=True)
        if seen.decoded(records.SEAL, str) != fingerprint:
            seals[scope] = transactions.unseal(seen, fingerprint)
            if seen.decoded_under(records.SEQUENCE, int):
                lost_rounds.require_that_round_may_end(config.loss, config.settings.budget)
                awaited.append(every.open_round_of(scope))
                # To end a sealed round is to give up whatever it still waits for.
                if opened.phase != "sealed" and config.ended_round != opened.number:
                    wanted = replace(wanted, ended_round=opened.number)
                    by_layer = await _phones_by_layer(scopes.ledger_of(ledger, scope))
                    costs.append(ending.cost(awaited[-1], opened.settings, by_layer))
        if wanted != config:
            pauses[scope] = transactions.configure(seen, wanted)
    if costs:
        confirm(" ".join([*costs, "To keep them, run this once that is published."]))
    if not await every_model.write(ledger, every, pauses):
        raise Unavailable("the settings changed meanwhile")
    if awaited:
        raise Unavailable(f"{awaited[0]} is not published yet")
    if not await every_model.write(ledger, every, seals):
        raise Unavailable("the round moved on meanwhile")


async def _phones_by_layer(ledger: Ledger) -> list[int]:
    """Of the open round, without the layers that have none."""
    tables = map(receipt_table.decode, await paging.values_under(ledger, records.COMMIT))
    return list(Counter(layer for table in tables for layer in table.cells["layer"].tolist()).values())


def _write_files(folder: Path, notes: Path, operator_key: Path) -> None:
    try:
        authority.Authority.replace(folder / "authority")
        kept = folder / "operator" / seal.FILE_NAME
        for old in (operator_key, kept, *folder.glob(f"hosts/*/{seal.FILE_NAME}")):
            old.unlink(missing_ok=True)
        keys.create_key(operator_key)
        files.write(kept, (notes / seal.FILE_NAME).read_bytes(), secret=True)
    except OSError as error:
        raise LayerfoldError(f"cannot write the new keys: {error}") from None
    deployment.write(folder, deployment.read_hosts(folder))
