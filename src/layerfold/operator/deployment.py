"""Turns a list of hosts into one folder a host, with all that its servers need to start.

What the operator put in those folders is never deleted or overwritten.
"""

import itertools
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import tomli_w

from layerfold.errors import LayerfoldError
from layerfold.operator import settings as operator_settings
from layerfold.storage import sites
from layerfold.support import config, files
from layerfold.support.tls import Identity, is_loopback
from layerfold.trust import seal
from layerfold.trust.authority import CA_FILE, Authority, is_elsewhere, is_foreign, was_replaced
from layerfold.trust.hosts import Hosts, Ports, address, listen_address, node_name, peer_port
from layerfold.trust.keys import create_key

HOSTS_FILE = "hosts.toml"
OPERATOR_KEY = "operator.key"
_APPLIED_FILE = "applied.toml"
"""The hosts as the settings files last had them. It tells the operator's edits from what is out of date."""
_AGGREGATOR_FILE = "aggregator.toml"
_INSTALLED_AT = Path("/etc/layerfold")
PROXIES = "Give the new ca.crt to any load balancer or CDN that checks the aggregators, and reload it."
_HOLDERS_FILES = "Give the holder {} the new ca.crt, holder.crt and holder.key."
_POOLS_FILES = "`install` does not know a pool's machines: give {} to them, and to whatever starts them."

Table = dict[str, Any]


class Written(NamedTuple):
    changed: list[Path]
    """The folders whose contents changed."""
    notes: list[str]
    """What is left for the operator to do."""


def read_hosts(folder: Path, name: str = HOSTS_FILE) -> Hosts:
    path = folder / name
    if not path.exists():
        return Hosts()
    config.require_content(path)
    return config.load(Hosts, path, {})


def write(folder: Path, hosts: Hosts, new_authority: bool = False) -> Written:
    """Bring `folder` up to date with `hosts`."""
    if (folder / HOSTS_FILE).exists() and not (new_authority or (folder / "authority" / CA_FILE).exists()):
        raise LayerfoldError(
            f"{folder / 'authority'} is missing, and a new one would lock out the running hosts: "
            f"put it back, or delete {folder / HOSTS_FILE} to sign every certificate again"
        )
    if not new_authority and was_replaced(folder / "authority" / CA_FILE, folder / "operator" / CA_FILE):
        raise LayerfoldError(
            f"{folder / 'authority'} has been replaced since, and would let a leaked key in again: "
            "put the newer one there, or if that is lost, pass --new-authority"
        )
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        places = {host: place_of(folder, host) for host in hosts.with_folders}
        holders = {host: folder / "holders" / node_name(host) for host in hosts.holders}
        before = {
            place: _contents(place) for place in (*places.values(), *holders.values(), folder / "operator")
        }
        old = read_hosts(folder, _APPLIED_FILE if (folder / _APPLIED_FILE).exists() else HOSTS_FILE)
        _refuse_a_change_of_kind(places, hosts)
        seal_key = _seal_key(folder, hosts)
        authority = (Authority.replace if new_authority else Authority.open_or_create)(folder / "authority")
        _write_hosts(folder / _APPLIED_FILE, old)
        _write_hosts(folder / HOSTS_FILE, hosts)
        notes = []
        for host, place in places.items():
            _write_host(place, host, old, hosts, authority)
            is_aggregator = host in hosts.with_aggregators
            notes += _give_seal_key(place, seal_key) if is_aggregator else _take_keys(place, host)
        for host, place in holders.items():
            notes += _write_holder(place, host, old, hosts, authority)
        _write_operator(folder / "operator", old, hosts, authority)
        _write_hosts(folder / _APPLIED_FILE, hosts)
        notes += [f"{path} is yours to renew or replace, with its key." for path in _foreign(folder, hosts)]
        notes += _authorities_elsewhere(folder)
        notes += _cautions_on_sites(old, hosts)
        changed = [place for place, contents in before.items() if _contents(place) != contents]
        notes += [_POOLS_FILES.format(places[pool]) for pool in hosts.pools if places[pool] in changed]
        return Written(changed, notes)
    except OSError as error:
        raise LayerfoldError(f"cannot write to {folder}: {error}") from None


def left_to_replace(folder: Path) -> list[str]:
    """After a leak: the keys that are not in this folder's keeping."""
    hosts = read_hosts(folder)
    seal_key = folder / "operator" / seal.FILE_NAME
    elsewhere = (host for host in hosts.with_aggregators if not _uses_own_seal_file(place_of(folder, host)))
    return [
        *(f"Replace {path} and its key yourself, and revoke it." for path in _foreign(folder, hosts)),
        *_authorities_elsewhere(folder),
        *map(_HOLDERS_FILES.format, hosts.holders),
        *(_POOLS_FILES.format(place_of(folder, pool)) for pool in hosts.pools),
        *(f"Put {seal_key} where the settings of {host} name it." for host in elsewhere),
    ]


def _refuse_a_change_of_kind(places: Mapping[str, Path], hosts: Hosts) -> None:
    """A forgotten host keeps its folder, and with it a key that must not go to a pool's machines."""
    for host, place in places.items():
        path = place / _AGGREGATOR_FILE
        is_a_pools = path.exists() and config.read_toml(path).get("in_pool", False)
        if host in hosts.pools and not is_a_pools and any(place.glob("*.toml")):
            raise LayerfoldError(
                f"{place} is a single host's folder: delete it, or give the pool another name"
            )
        if is_a_pools and host not in hosts.pools:
            raise LayerfoldError(f"{place} is a pool's folder, so {host} cannot be a host: use another name")


def _cautions_on_sites(old: Hosts, hosts: Hosts) -> list[str]:
    """A number of nodes is remarked on when it changes, and not at each year's renewal."""
    lists = {"storage node": (old.storage, hosts.storage), "ledger node": (old.ledger, hosts.ledger)}
    changed = {kind: len(now) for kind, (was, now) in lists.items() if now and len(now) != len(was)}
    voting = "ledger node" if hosts.ledger else "storage node"
    return [words for kind, count in changed.items() if (words := sites.caution(count, kind, kind == voting))]


def _authorities_elsewhere(folder: Path) -> list[str]:
    places = (*folder.glob("hosts/*"), *folder.glob("holders/*"), folder / "operator")
    links = filter(is_elsewhere, (place / CA_FILE for place in places))
    return [f"The file that {link} leads to must hold {folder / 'authority' / CA_FILE}." for link in links]


def _foreign(folder: Path, hosts: Hosts) -> list[Path]:
    """The certificates that `certs` does not write, by their usual names or by what the settings name."""
    places = [place_of(folder, host) for host in hosts.with_folders]
    places += [folder / "operator", *(folder / "holders" / node_name(host) for host in hosts.holders)]
    found: list[Path] = []
    for place in places:
        usual = [place / f"{name}.crt" for name in ("cluster", "phones", "holder")]
        found += filter(is_foreign, usual)
        found += (path for path in _named_certificates(place) if path not in usual)
    return list(dict.fromkeys(found))


def _named_certificates(place: Path) -> Iterator[Path]:
    """A path outside the folder is one on its host."""
    for name in ("storage.toml", _AGGREGATOR_FILE, "holder.toml", operator_settings.FILE_NAME):
        settings = config.read_toml(place / name) if (place / name).exists() else {}
        for table in map(settings.get, ("tls", "cluster_tls")):
            if isinstance(table, dict) and isinstance(named := table.get("cert"), str):
                is_installed = Path(named).parent == _INSTALLED_AT
                yield place / (Path(named).name if is_installed else named)


def place_of(folder: Path, host: str) -> Path:
    return folder / "hosts" / node_name(host)


def _write_hosts(path: Path, hosts: Hosts) -> None:
    every = msgspec.to_builtins(hosts)
    listed = {role: own for role, own in every.items() if own or role not in ("holders", "pools")}
    files.write(path, tomli_w.dumps(listed).encode())


def _write_host(place: Path, host: str, old: Hosts, hosts: Hosts, authority: Authority) -> None:
    name, cluster_tls = node_name(host), _relative(authority.issue("cluster", [host], folder=place))

    def of_a_node(listed: Hosts) -> Table:
        if not (port := (listed.storage | listed.ledger).get(host)):
            return {}
        ledger = {"ledger_nodes": _urls(listed.ledger)} if listed.ledger else {}
        return {"listen": listen_address(host, port), "nodes": _urls(listed.storage), **ledger}

    def of_an_aggregator(listed: Hosts) -> Table:
        if not (port := listed.with_aggregators.get(host)):
            return {}
        own = {"in_pool": True} if host in listed.pools else {"peer_address": address(host, peer_port(port))}
        return {
            "listen": listen_address(host, port),
            **own,
            "storage": list(_urls(listed.storage | listed.ledger).values()),
        }

    if host in hosts.storage | hosts.ledger:
        first = {
            "data_dir": _data_folder(hosts, "storage", name),
            "ledger": "etcd",
            "cluster_tls": cluster_tls,
        }
        _write_settings(place / "storage.toml", {"name": name, **first}, of_a_node, old, hosts)
    if host in hosts.with_aggregators:
        is_pool = host in hosts.pools
        names = [host, *[f"*.{host}"] * is_pool, *hosts.public_names]
        tls = authority.issue("phones", names, folder=place, for_phones=True)
        first = {
            **({} if is_pool else {"name": name}),
            "scratch_dir": _data_folder(hosts, "aggregator", name),
            "seal_key": seal.FILE_NAME,
            "tls": _relative(tls),
            "cluster_tls": cluster_tls,
        }
        if not (
            is_pool or hosts.public_names
        ):  # Behind a balancer, phones may be unable to reach the host itself.
            first["url"] = f"https://{address(host, hosts.aggregators[host])}"
        _write_settings(place / _AGGREGATOR_FILE, first, of_an_aggregator, old, hosts)


def _write_holder(place: Path, host: str, old: Hosts, hosts: Hosts, authority: Authority) -> list[str]:
    """Its certificate can only serve. Its identity and its pins are its maker's, so none are written here."""

    def of_a_holder(listed: Hosts) -> Table:
        return {"listen": listen_address(host, listed.holders[host])} if host in listed.holders else {}

    path, before = place / "holder.toml", _contents(place)
    tls = _relative(authority.issue("holder", [host], folder=place, for_phones=True))
    is_new, is_renewed = not path.exists(), _contents(place) != before
    is_practice = is_loopback(host) and hosts.data_dir != Hosts().data_dir  # Else the disk is a maker's.
    first = {
        "data_dir": _data_folder(hosts, "holder", place.name) if is_practice else "/var/lib/layerfold-holder",
        "identity_keys": ["identity.key"],
        "tls": tls | {"ca": CA_FILE},
    }
    _write_settings(path, first, of_a_holder, old, hosts)
    note = (
        f"Give {place} to the maker that runs {host}. It runs `layerfold keys generate identity.key`, "
        "and adds its `name`, and the keys of `holders` and `makers`, which it must get from them directly."
    )
    return [note] if is_new else [_HOLDERS_FILES.format(host)] * is_renewed


def _data_folder(hosts: Hosts, role: str, name: str) -> str:
    """A folder's name has at most 255 bytes."""
    return f"{hosts.data_dir}/{f'{role}-{name}'[:255]}"


def _uses_own_seal_file(place: Path) -> bool:
    if is_elsewhere(place / seal.FILE_NAME):
        return False
    path = place / _AGGREGATOR_FILE
    return not path.exists() or config.read_toml(path).get("seal_key", seal.FILE_NAME) == seal.FILE_NAME


def _seal_key(folder: Path, hosts: Hosts) -> Path | None:
    """A copy of the cluster's. The operator gets one, so that it outlives the aggregators."""
    places = [
        folder / "operator",
        *filter(_uses_own_seal_file, (place_of(folder, h) for h in hosts.with_aggregators)),
    ]
    copies = [path for place in places if (path := place / seal.FILE_NAME).exists()]
    if not copies:
        # Release 0.1.0 wrote aggregators' settings, but had no seal key.
        is_newer = (folder / _APPLIED_FILE).exists()
        has_one = any(
            is_newer or "seal_key" in config.read_toml(path)
            for path in folder.glob(f"hosts/*/{_AGGREGATOR_FILE}")
        )
        return None if has_one else seal.create_if_absent(places[0] / seal.FILE_NAME)
    if others := [one for one in copies if seal.load(one).fingerprint != seal.load(copies[0]).fingerprint]:
        raise LayerfoldError(
            f"{copies[0]} holds another seal key than {', '.join(map(str, others))}, so nothing changed. "
            "Delete the copies of the one that is no longer in use, and run this again"
        )
    return copies[0]


def _give_seal_key(place: Path, source: Path | None) -> list[str]:
    path = place / seal.FILE_NAME
    if path.exists() or not _uses_own_seal_file(place):
        return []
    if source is None:
        return [f"{path} is missing, and no copy is here: give that aggregator the cluster's seal key."]
    files.write(path, source.read_bytes(), secret=True)
    return []


def _take_keys(place: Path, host: str) -> list[str]:
    """From a host that is no aggregator, and once was."""
    names = [
        n for n in (seal.FILE_NAME, "phones.key", "phones.crt", _AGGREGATOR_FILE) if (place / n).exists()
    ]
    if not names:
        return []
    unused = (place.parent.parent / "set-aside" / f"{place.name}-{n}" for n in itertools.count(1))
    files.make_directory(aside := next(path for path in unused if not path.exists()))
    for name in names:
        (place / name).rename(aside / name)
    return [
        f"{host} is no aggregator now, so {', '.join(names)} went to {aside}. Delete them on that host too."
    ]


def _write_operator(place: Path, old: Hosts, hosts: Hosts, authority: Authority) -> None:
    def listed(of: Hosts) -> Table:
        servers = {"aggregators": of.aggregators, "storage": of.storage | of.ledger}
        return {name: list(_urls(ports).values()) for name, ports in servers.items()}

    cluster_tls = _relative(authority.issue("cluster", [], folder=place))
    # Once the settings exist, they say where the key is: the operator may have moved it somewhere safer.
    if not any((place / name).exists() for name in (OPERATOR_KEY, operator_settings.FILE_NAME)):
        create_key(place / OPERATOR_KEY)
    first = {"operator_key": OPERATOR_KEY, "ca": CA_FILE, "cluster_tls": cluster_tls}
    _write_settings(place / operator_settings.FILE_NAME, first, listed, old, hosts)


def _write_settings(
    path: Path, first: Table, following: Callable[[Hosts], Table], old: Hosts, new: Hosts
) -> None:
    """An existing file keeps the operator's edits, and changes only as far as the hosts have."""
    settings, was = config.read_toml(path) if path.exists() else first | following(new), following(old)
    if old == Hosts():  # Nothing says which values are edits, so the lists are written anew.
        was = {key: now for key, now in following(new).items() if isinstance(now, str)}
    after = settings | {
        key: _followed(settings.get(key), was.get(key), now)
        for key, now in following(new).items()
        if key in settings or was.get(key) != now
    }
    if "seal_key" in first:
        after.setdefault("seal_key", first["seal_key"])
    if after != settings or not path.exists():
        files.write(path, tomli_w.dumps(after).encode())


def _followed(value: Any, was: Any, now: Any) -> Any:
    if value is None or was is None:
        return now
    if isinstance(value, list) and isinstance(now, list):
        kept = [one for one in value if one in now or one not in was]
        return kept + [one for one in now if one not in was and one not in kept]
    if isinstance(value, Mapping) and isinstance(now, Mapping):
        kept_by_name = {name: one for name, one in value.items() if name in now or name not in was}
        return kept_by_name | {name: one for name, one in now.items() if was.get(name) != one}
    return value if was == now else now


def _urls(ports: Ports) -> dict[str, str]:
    return {node_name(host): f"https://{address(host, port)}" for host, port in ports.items()}


def _relative(identity: Identity) -> dict[str, str]:
    """Paths beside the settings file, so that the folder works wherever it is copied."""
    return {field: Path(path).name for field, path in msgspec.structs.asdict(identity).items() if path}


def _contents(place: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in place.glob("*") if path.is_file()}
