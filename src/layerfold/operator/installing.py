"""Puts the program and each host's folder on the hosts, by ssh, and starts their servers."""

import asyncio
import io
import re
import shutil
import tarfile
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Literal, NamedTuple

import aiohttp

from layerfold.errors import LayerfoldError
from layerfold.operator import deployment, rolling, settings, stranded, upgrading
from layerfold.support import config, release
from layerfold.trust.authority import is_elsewhere
from layerfold.trust.hosts import Hosts, address

_SOURCE = ("pyproject.toml", "README.md", "scripts/install-etcd.sh", "deploy/install-host.sh")
_PATTERNS = (*_SOURCE, "deploy/*.service", "src/layerfold/**/*", "phone/shared/**/*")
_SSH = ("ssh", "-T", "-oBatchMode=yes", "-oConnectTimeout=15", "-oServerAliveInterval=15")
_COMMAND_PATIENCE_S = 1800
_PROBE_PATIENCE_S = 10
_FIRST_ROLLING_RELEASE = (0, 7)

# What runs on a host, as root. No text of the user's is in any of them.
_AS_ROOT = "$([ $(id -u) = 0 ] || echo sudo -n) sh -ec '{}'"
_RUNNING_RELEASE = (
    "if systemctl is-active --quiet layerfold-storage layerfold-aggregator; "
    "then /opt/layerfold/bin/layerfold --version; fi"
)
_STOP = "if [ -f /etc/systemd/system/layerfold-{0}.service ]; then systemctl stop layerfold-{0}; fi"
_START_AGGREGATOR = _STOP.replace("stop", "start").format("aggregator")
_INSTALL = (  # /tmp may forbid programs.
    'work=$(mktemp -d -p /opt); trap "rm -rf $work" EXIT; cd $work; tar -xz --no-same-owner; '
    "source/deploy/install-host.sh {}host {}"
)


Restart = Literal["none", "in_turn", "all_at_once"]


class Server(NamedTuple):
    host: str
    role: str
    """As the server's systemd unit names it."""
    port: int
    in_turns: rolling.Server


def _servers(hosts: Hosts) -> list[Server]:
    roles: dict[rolling.Role, Mapping[str, int]]
    roles = {"storage": hosts.storage, "ledger": hosts.ledger, "aggregator": hosts.aggregators}
    return [
        Server(host, "storage" if role == "ledger" else role, port, rolling.Server(host, role))
        for role, ports in roles.items()
        for host, port in ports.items()
    ]


class _Installer(NamedTuple):
    folder: Path
    source: Path
    everyone: list[Server]
    wait_s: float
    tell: Callable[[str], None]

    def on(self, hosts: Collection[str]) -> list[Server]:
        return [server for server in self.everyone if server.host in hosts]

    async def ready(self) -> set[rolling.Server]:
        unready = await asyncio.gather(*(_failure(server, "/readyz") for server in self.everyone))
        return {server.in_turns for server, why in zip(self.everyone, unready, strict=True) if not why}

    async def put(self, host: str, only_builds: bool = False) -> None:
        roles = " ".join(server.role for server in self.on([host]))
        bundle = await asyncio.to_thread(_bundle, self.source, deployment.place_of(self.folder, host))
        said = await _run(host, _INSTALL.format("--build " * only_builds, roles), bundle)
        for line in (*said, "built" if only_builds else "installed"):
            self.tell(f"{host}: {line}")

    async def start(self, hosts: Sequence[str], due: Collection[rolling.Server]) -> None:
        """The `due` must get ready. No aggregator can before `init`, nor a new node before `nodes add`."""
        await _all(map(self.put, hosts))
        paths = {server: "/readyz" if server.in_turns in due else "/healthz" for server in self.on(hosts)}
        await _all(_wait_for(server, path, self.wait_s) for server, path in paths.items())

    async def restart_in_turn(self, hosts: Sequence[str]) -> None:
        """Hosts that are not ready go first, since they may be what keeps the others from stopping."""

        async def replace(host: str) -> None:
            due = await self.ready()
            for role in "aggregator", "storage":
                await _run(host, _STOP.format(role))
            await self.start([host], due)

        everyone, ready = [server.in_turns for server in self.everyone], await self.ready()
        own = {host: [server.in_turns for server in self.on([host])] for host in hosts}
        for host in sorted(hosts, key=lambda host: ready.issuperset(own[host])):
            await rolling.restart(own[host], everyone, self.ready, partial(replace, host), self.wait_s)


async def install(
    folder: Path,
    source: Path,
    names: Sequence[str],
    restart: Restart,
    wait_s: float,
    tell: Callable[[str], None],
) -> None:
    """No host is changed before every chosen one has answered, and no server stops before all have built."""
    hosts = deployment.read_hosts(folder)
    wanted = _release_of(source)
    if not (everyone := _servers(hosts)):
        raise LayerfoldError(f"{folder} lists no hosts: name the folder that `layerfold certs` wrote")
    installer = _Installer(folder, source, everyone, wait_s, tell)
    chosen = hosts.chosen(names)
    for server in installer.on(chosen):
        if not (path := deployment.place_of(folder, server.host) / f"{server.role}.toml").exists():
            raise LayerfoldError(f"{path} is missing: run `layerfold certs {folder}`")

    running = await _running_releases(hosts.chosen(()), chosen)
    others = {host: runs for host, runs in running.items() if runs != wanted}
    if others and not all(map(_runs_beside_others, (wanted, *others.values()))):
        if restart == "none" or others.keys() - chosen:
            found = ", ".join(f"{host} runs {runs}" for host, runs in others.items())
            raise LayerfoldError(
                f"nothing was changed: this is {wanted}, and {found}. That upgrade stops every "
                "server first: follow the changelog, and pass --restart with no host named"
            )
        restart = "all_at_once"
    elif others:
        await _require_room_beside(folder, wanted)

    tell(f"Installing {wanted} on {', '.join(chosen)}. The first time takes a few minutes.")
    if restart != "none" and running:
        await _all(installer.put(host, only_builds=True) for host in chosen)
    if restart == "in_turn" and running:
        return await installer.restart_in_turn(chosen)
    due = await installer.ready()
    if installer.on(chosen) == everyone and (restart != "none" or not running):
        due |= {server.in_turns for server in everyone if server.role == "storage"}
    if restart != "none":
        await _stop(folder, chosen, is_upgrade=bool(others))
    await installer.start(chosen, due)


def _runs_beside_others(named: str) -> bool:
    return tuple(map(int, re.findall(r"\d+", named))) >= _FIRST_ROLLING_RELEASE


def _operator_of(folder: Path) -> settings.OperatorSettings:
    return settings.load(folder / "operator" / settings.FILE_NAME)


async def _require_room_beside(folder: Path, wanted: str) -> None:
    if wanted != (own := f"layerfold {release.own()}"):
        raise LayerfoldError(
            f"nothing was changed: the checkout is {wanted}, and this command is {own}. Only a release "
            "itself knows which it can run beside, so run `make setup` there, and use its command"
        )
    try:
        await upgrading.check_if_running(_operator_of(folder))
    except LayerfoldError as error:
        raise LayerfoldError(f"nothing was changed: {error}") from None


async def _stop(folder: Path, hosts: Sequence[str], is_upgrade: bool) -> None:
    """The check of an upgrade is made again once no aggregator can give a receipt."""

    async def check() -> None:
        if is_upgrade:
            await stranded.require_none_stranded(_operator_of(folder))

    await check()
    await _all(_run(host, _STOP.format("aggregator")) for host in hosts)
    try:
        await check()
    except LayerfoldError:
        await _all(_run(host, _START_AGGREGATOR) for host in hosts)
        raise
    await _all(_run(host, _STOP.format("storage")) for host in hosts)


def _release_of(source: Path) -> str:
    if not all((source / name).is_file() for name in _SOURCE):
        raise LayerfoldError(f"{source.resolve()} is not a checkout of Layerfold: name one with --source")
    return f"layerfold {config.read_toml(source / 'pyproject.toml')['project']['version']}"


async def _running_releases(hosts: Iterable[str], needed: Sequence[str]) -> dict[str, str]:
    """A host that is not needed may be down."""
    running = dict[str, str]()

    async def ask(host: str) -> None:
        try:
            lines = await _run(host, _RUNNING_RELEASE)
            running.update((host, line) for line in lines if line.startswith("layerfold "))
        except LayerfoldError:
            if host in needed:
                raise

    try:
        await _all(map(ask, hosts))
    except LayerfoldError as error:
        raise LayerfoldError(
            f"nothing was changed. Neither `ssh HOST` nor `sudo` there may ask anything.\n{error}"
        ) from None
    return running


def _bundle(source: Path, place: Path) -> bytes:
    """Only listed files of the checkout go, since it may hold the operator's keys too."""
    parts = {"source": (source, _PATTERNS), "host": (place, ("**/*",))}
    try:
        with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w:gz", compresslevel=1) as tar:
            for name, (root, patterns) in parts.items():
                for path in (path for pattern in patterns for path in root.glob(pattern)):
                    if path.suffix not in (".so", ".pyc"):
                        tar.dereference = not is_elsewhere(path)
                        tar.add(path, name / path.relative_to(root), recursive=path.is_symlink())
    except OSError as error:
        raise LayerfoldError(f"cannot pack {place}: {error}") from None
    return packed.getvalue()


async def _run(host: str, script: str, given: bytes = b"") -> list[str]:
    if not shutil.which(_SSH[0]):
        raise LayerfoldError(f"{host}: this machine has no ssh")
    pipe = asyncio.subprocess.PIPE
    ssh = await asyncio.create_subprocess_exec(
        *_SSH, host, _AS_ROOT.format(script), stdin=pipe, stdout=pipe, stderr=pipe
    )
    try:
        streams = await asyncio.wait_for(ssh.communicate(given), _COMMAND_PATIENCE_S)
    except TimeoutError:
        raise LayerfoldError(f"{host}: not done after {_COMMAND_PATIENCE_S} s") from None
    finally:
        if ssh.returncode is None:
            ssh.kill()
            await ssh.wait()
    said, errors = (stream.decode(errors="replace").splitlines() for stream in streams)
    if ssh.returncode:
        raise LayerfoldError(f"{host}: exit status {ssh.returncode}, after {errors[-8:]}")
    return said


async def _all(steps: Iterable[Awaitable[object]]) -> None:
    """One host's failure cuts no other's step short."""
    errors = [e for e in await asyncio.gather(*steps, return_exceptions=True) if isinstance(e, BaseException)]
    for error in errors:
        if not isinstance(error, LayerfoldError):
            raise error
    if errors:
        raise LayerfoldError("\n".join(map(str, errors)))


async def _failure(server: Server, path: str) -> str | None:
    """It sends no secret, and a public certificate need not name the host, so none is checked."""
    url, timeout = (
        f"https://{address(server.host, server.port)}{path}",
        aiohttp.ClientTimeout(_PROBE_PATIENCE_S),
    )
    try:
        async with aiohttp.ClientSession(timeout=timeout) as session, session.get(url, ssl=False) as answer:
            return None if answer.ok else f"{url} says {await answer.content.read(500)!r}"
    except (aiohttp.ClientError, TimeoutError):
        return f"{url} does not answer"


async def _wait_for(server: Server, path: str, wait_s: float) -> None:
    deadline_s = (clock := asyncio.get_running_loop().time)() + wait_s
    while why := await _failure(server, path):
        if clock() > deadline_s:
            raise LayerfoldError(
                f"{server.host}: installed, but {why}. "
                f"Look at the firewall, and at `journalctl -u layerfold-{server.role}` there."
            )
        await asyncio.sleep(0.25)
