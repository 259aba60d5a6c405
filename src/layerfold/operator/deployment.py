"""Turns a list of hosts into one folder a host, with all that its servers need to start."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from layerfold.errors import LayerfoldError
from layerfold.operator import settings as operator_settings
from layerfold.support import config, files
from layerfold.support.tls import Identity
from layerfold.trust import seal
from layerfold.trust.authority import CA_FILE, Authority
from layerfold.trust.hosts import Hosts, Ports, address, listen_address, node_name, peer_port
from layerfold.trust.keys import create_key

HOSTS_FILE = "hosts.toml"
OPERATOR_KEY = "operator.key"


def read_hosts(folder: Path) -> Hosts:
    path = folder / HOSTS_FILE
    if not path.exists():
        return Hosts()
    config.require_content(path)
    return config.load(Hosts, path, {})


def write(folder: Path, hosts: Hosts) -> list[Path]:
    """Bring `folder` up to date with `hosts`. Returns the folders whose contents changed."""
    if (folder / HOSTS_FILE).exists() and not (folder / "authority" / CA_FILE).exists():
        raise LayerfoldError(
            f"{folder / 'authority'} is missing, and a new one would lock out the running hosts: "
            f"put it back, or delete {folder / HOSTS_FILE} to sign every certificate again"
        )
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        places = {
            host: folder / "hosts" / node_name(host)
            for host in hosts.storage | hosts.ledger | hosts.aggregators
        }
        before = {place: _contents(place) for place in (*places.values(), folder / "operator")}
        authority = Authority.open_or_create(folder / "authority")
        files.write(folder / HOSTS_FILE, tomli_w.dumps(msgspec.to_builtins(hosts)).encode())
        for host, place in places.items():
            _write_host(place, host, hosts, authority)
        _write_operator(folder / "operator", hosts, authority)
        return [place for place, contents in before.items() if _contents(place) != contents]
    except OSError as error:
        raise LayerfoldError(f"cannot write to {folder}: {error}") from None


def _write_host(place: Path, host: str, hosts: Hosts, authority: Authority) -> None:
    name, nodes = node_name(host), hosts.storage | hosts.ledger
    cluster_tls = _relative(authority.issue("cluster", [host], folder=place))
    if host in nodes:
        first = {
            "name": name,
            "listen": listen_address(host, nodes[host]),
            "data_dir": f"{hosts.data_dir}/storage-{name}",
            "ledger": "etcd",
            "cluster_tls": cluster_tls,
        }
        own = {"ledger_nodes": _urls(hosts.ledger)} if hosts.ledger else {}
        _write_settings(place / "storage.toml", first, {"nodes": _urls(hosts.storage), **own})
    if host in hosts.aggregators:
        first = {
            "name": name,
            "listen": listen_address(host, hosts.aggregators[host]),
            "peer_address": address(host, peer_port(hosts.aggregators[host])),
            "scratch_dir": f"{hosts.data_dir}/aggregator-{name}",
            "tls": _relative(
                authority.issue("phones", [host, *hosts.public_names], folder=place, for_phones=True)
            ),
            "cluster_tls": cluster_tls,
        }
        peers = {"storage": list(_urls(nodes).values()), "seal_key": seal.FILE_NAME}
        if not (place / seal.FILE_NAME).exists():
            files.write(place / seal.FILE_NAME, _seal_key(place.parent.parent).read_bytes(), secret=True)
        _write_settings(place / "aggregator.toml", first, peers)


def _seal_key(folder: Path) -> Path:
    """The operator keeps a copy, so that it outlives the aggregators."""
    return seal.create_if_absent(folder / "operator" / seal.FILE_NAME)


def _write_operator(place: Path, hosts: Hosts, authority: Authority) -> None:
    cluster_tls = _relative(authority.issue("cluster", [], folder=place))
    # Once the settings exist, they say where the key is: the operator may have moved it somewhere safer.
    if not any((place / name).exists() for name in (OPERATOR_KEY, operator_settings.FILE_NAME)):
        create_key(place / OPERATOR_KEY)
    _write_settings(
        place / operator_settings.FILE_NAME,
        {"operator_key": OPERATOR_KEY, "ca": CA_FILE, "cluster_tls": cluster_tls},
        {
            "aggregators": list(_urls(hosts.aggregators).values()),
            "storage": list(_urls(hosts.storage | hosts.ledger).values()),
        },
    )


def _write_settings(path: Path, first: Mapping[str, Any], peers: Mapping[str, Any]) -> None:
    """An existing file keeps the operator's edits. Only its lists of peers follow the hosts."""
    settings = config.read_toml(path) if path.exists() else first
    if any(settings.get(key) != value for key, value in peers.items()):
        files.write(path, tomli_w.dumps({**settings, **peers}).encode())


def _urls(ports: Ports) -> dict[str, str]:
    return {node_name(host): f"https://{address(host, port)}" for host, port in ports.items()}


def _relative(identity: Identity) -> dict[str, str]:
    """Paths beside the settings file, so that the folder works wherever it is copied."""
    return {field: Path(path).name for field, path in msgspec.structs.asdict(identity).items() if path}


def _contents(place: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in place.glob("*") if path.is_file()}
