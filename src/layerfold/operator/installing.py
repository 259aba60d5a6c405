"""Puts the program and each host's folder on the hosts, by ssh, and starts their servers."""

import asyncio
import contextlib
import io
import re
import shutil
import tarfile
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal, NamedTuple

import aiohttp

from layerfold.errors import LayerfoldError
from layerfold.operator import deployment, rolling, settings, stranded, upgrading
from layerfold.support import config, release
from layerfold.trust.authority import CA_FILE, is_elsewhere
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
    "then /opt/layerfold/bin/layerfold --version; cat /etc/layerfold/ca.crt || true; fi"
)
_IS_NODE_STOPPED = "if ! systemctl is-active --quiet layerfold-storage; then echo stopped; fi"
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


class _Running(NamedTuple):
    release: str
    authorities: list[str]
    """The lines of the host's `ca.crt`."""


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

    async def look(self, hosts: Collection[str]) -> rolling.Look:
        """Only its host can tell that a node has stopped: a firewall may keep it from answering here."""
        ready, stopped = await self.ready(), set[rolling.Server]()

        async def ask(node: Server) -> None:
            with contextlib.suppress(LayerfoldError):
                if "stopped" in await _run(node.host, _IS_NODE_STOPPED):
                    stopped.add(node.in_turns)

        await _all(ask(one) for one in self.on(hosts) if one.role == "storage" and one.in_turns not in ready)
        return rolling.Look(ready, stopped)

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
        everyone = [server.in_turns for server in self.everyone]
        left = {host: [server.in_turns for server in self.on([host])] for host in hosts}

        async def look() -> rolling.Look:
            return await self.look(left)

        async def replace(host: str) -> None:
            due, nodes = await self.ready(), [one for one in left[host] if one.role != "aggregator"]
            await _run(host, _STOP.format("aggregator"))
            try:  # The aggregator may have drained for a long while.
                await rolling.next_to_stop({host: nodes}, everyone, look, self.wait_s)
            except LayerfoldError:
                await _run(host, _START_AGGREGATOR)
                raise
            await _run(host, _STOP.format("storage"))
            await self.start([host], due)

        while left:
            del left[await rolling.restart_one(left, everyone, look, replace, self.wait_s)]

    def lacks_the_authority(self, host: str, running: _Running) -> bool:
        """`certs` puts its own first in the file."""
        path = deployment.place_of(self.folder, host) / CA_FILE
        ours = path.read_text().partition("-----END")[0].splitlines() if path.exists() else []
        return not set(ours) <= set(running.authorities)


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
    others = {host: runs.release for host, runs in running.items() if runs.release != wanted}
    needs_a_full_stop = bool(others) and not all(map(_runs_beside_others, (wanted, *others.values())))
    if needs_a_full_stop:
        if restart == "none" or others.keys() - chosen:
            found = ", ".join(f"{host} runs {runs}" for host, runs in others.items())
            raise LayerfoldError(
                f"nothing was changed: this is {wanted}, and {found}. That upgrade stops every "
                "server first: follow the changelog, and pass --restart with no host named"
            )
        restart = "all_at_once"
    elif others:
        await _require_room_beside(folder, wanted)
    distrusting = [host for host, runs in running.items() if installer.lacks_the_authority(host, runs)]
    if restart == "in_turn" and (unnamed := [host for host in distrusting if host not in chosen]):
        raise LayerfoldError(
            f"nothing was changed: {folder} has a new authority, and {', '.join(unnamed)} would not trust a "
            "host that got it first. Name every host that runs, or none"
        )

    tell(f"Installing {wanted} on {', '.join(chosen)}. The first time takes a few minutes.")
    if restart != "none" and running:
        await _all(installer.put(host, only_builds=True) for host in chosen)
    if restart == "in_turn" and running:
        await _all(map(installer.put, distrusting))  # Servers take a new authority as they run.
        return await installer.restart_in_turn(chosen)
    due = await installer.ready()
    if installer.on(chosen) == everyone and (restart != "none" or not running):
        due |= {server.in_turns for server in everyone if server.role == "storage"}
    if restart != "none":
        await _stop(folder, chosen, may_strand_a_round=needs_a_full_stop)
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


async def _stop(folder: Path, hosts: Sequence[str], may_strand_a_round: bool) -> None:
    """The check for such a round is made again once no aggregator can give a receipt."""

    async def check() -> None:
        if may_strand_a_round:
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


async def _running_releases(hosts: Iterable[str], needed: Sequence[str]) -> dict[str, _Running]:
    """A host that is not needed may be down."""
    running = dict[str, _Running]()

    async def ask(host: str) -> None:
        try:
            lines = await _run(host, _RUNNING_RELEASE)
            running.update((host, _Running(line, lines)) for line in lines if line.startswith("layerfold "))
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
