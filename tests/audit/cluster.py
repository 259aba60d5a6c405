"""A cluster set up as docs/operations.md says, with nothing but the `layerfold` command."""

import asyncio
import contextlib
import functools
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import tomli_w

LAYERFOLD = [sys.executable, "-m", "layerfold"]
# The process namespace ends every server with the run, however the run ends.
UNSHARE = ["unshare", "--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
FIRST_HOSTS = {"storage": 11, "aggregator": 101, "ledger": 151, "holder": 201}
PORTS = {"storage": 7400, "aggregator": 8443, "holder": 7500}
Address = namedtuple("Address", "url host")
OWN_DISK_BYTES = 2**32
FORWARDING = "echo 1 > /proc/sys/net/ipv4/ip_forward"
# For the phones alone. The kernel takes a whole body at once, so none lingers in this busy process.
ROOMY_SOCKETS = "echo 4096 16777216 16777216 > /proc/sys/net/ipv4/tcp_wmem"


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True, capture_output=True, timeout=120)


ANSWER_S = 3
_asking = ThreadPoolExecutor(32)


def environment_of(release):
    """For a command of a built checkout of an earlier release, or of this one."""
    return os.environ | ({"PYTHONPATH": str(release / "src")} if release else {})


def why_no_partitions():
    probe = f"{FORWARDING}; {ROOMY_SOCKETS}"
    probe += "; ip link add name one type veth peer name two; ip rule add to 10.0.0.1 blackhole"
    try:
        shell(f"{' '.join(UNSHARE)} sh -ec '{probe}; nsenter --version'")
    except subprocess.CalledProcessError as error:
        return f"no private network namespaces: {error.stderr.decode().strip()}"
    return None


def link_or_copy(source, target):
    """A version's files never change, and may be gigabytes."""
    can_link = os.stat(source).st_dev == Path(target).parent.stat().st_dev
    (os.link if can_link and Path(source).parent.match("blobs/v*") else shutil.copy2)(source, target)


def without_tls(path):
    settings = tomllib.loads(path.read_text().replace("https://", "http://"))
    settings = {name: value for name, value in settings.items() if name not in ("tls", "cluster_tls", "ca")}
    if path.name != "operator.toml":
        settings["private_network"] = True
    path.write_text(tomli_w.dumps(settings))


class Node:
    def __init__(self, role, host, folder, variant):
        self.role, self.host, self.folder = role, host, folder
        self.url = f"{'https' if variant.tls else 'http'}://{host}:{PORTS[role]}"
        self.config = folder / "certs" / ("holders" if role == "holder" else "hosts") / host / f"{role}.toml"
        self.log = folder / f"{role}-{host}.log"
        self.old_disk = folder / f"old-{host}"
        settings = variant.aggregator if role == "aggregator" else {}
        self.options = [f"--set={name}={value}" for name, value in settings.items()]
        self.enter = []
        self.process = None
        self.release = None

    @property
    def disk(self):
        settings = tomllib.loads(self.config.read_text())
        return Path(settings["scratch_dir" if self.role == "aggregator" else "data_dir"])

    @property
    def running(self):
        return self.process is not None and self.process.poll() is None

    def start(self):
        if not self.running:
            with self.log.open("a") as log:
                command = [*self.enter, *LAYERFOLD, self.role, "--config", self.config, *self.options]
                self.process = subprocess.Popen(
                    command, stdout=log, stderr=log, start_new_session=True, env=environment_of(self.release)
                )

    def signal(self, number, children_only=False):
        """Signals the whole host, etcd included, and returns the processes."""
        if not self.running:
            return []
        parent = psutil.Process(self.process.pid)
        family = ([] if children_only else [parent]) + parent.children(recursive=True)
        for process in family:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
        return family

    async def kill(self):
        for process in self.signal(signal.SIGKILL):
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    await asyncio.sleep(0.02)

    def copy_disk(self):
        """What a snapshot of the machine would hold."""
        self.signal(signal.SIGSTOP)
        shutil.rmtree(self.old_disk, ignore_errors=True)
        # A write that was under way may still rename its file.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self.disk, self.old_disk, copy_function=link_or_copy)
        self.signal(signal.SIGCONT)

    def swap_disk(self, kind):
        if self.disk.is_mount():
            shell(f"find '{self.disk}' -mindepth 1 -delete")
        elif self.disk.exists():
            shutil.rmtree(self.disk)
        if kind == "old":
            shutil.copytree(self.old_disk, self.disk, copy_function=link_or_copy, dirs_exist_ok=True)

    def mount_own_disk(self):
        shell(f"mkdir -p '{self.disk}'; mount -t tmpfs -o size={OWN_DISK_BYTES} disk '{self.disk}'")

    def leave_room(self, free_bytes):
        """Shrinks or grows its own disk. A disk cannot shrink below what is on it."""
        self.signal(signal.SIGSTOP)
        for tries_left in (2, 1, 0):  # a write may be under way
            size = shutil.disk_usage(self.disk).used + free_bytes
            command = ["mount", "--options-mode=ignore", "-o", f"remount,size={max(size, 1)}", self.disk]
            if not subprocess.run(command, check=not tries_left).returncode:
                break
        self.signal(signal.SIGCONT)

    def logged(self, *names):
        """The named events in its log, each with its Unix time as `at`."""
        lines = self.log.read_text(errors="replace").splitlines(keepends=True)
        wanted = [f'"event": "{name}"' for name in names]
        events = [json.loads(x) for x in lines if x.endswith("}\n") and any(w in x for w in wanted)]
        return [event | {"at": datetime.fromisoformat(event["time"]).timestamp()} for event in events]

    def damage_sums(self, rng):
        """Changes one byte of each sum on the disk, and returns how many there were."""
        count = 0
        for path in (self.disk / "blobs" / "sums").rglob("*"):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError), path.open("r+b") as file:
                place = int(rng.random() * os.fstat(file.fileno()).st_size)
                count += os.pwrite(file.fileno(), bytes([rng.integers(256)]), place)
        return count


class Deployed:
    """A cluster that is already running, known by the operator's settings alone."""

    def __init__(self, folder, config):
        self.folder, self.config = folder, config
        self.release = self._tls = None

    async def command(self, *arguments, check=True):
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "stdin": subprocess.DEVNULL}
        environment = environment_of(self.release) | {"LAYERFOLD_CONFIG": str(self.config)}
        process = await asyncio.create_subprocess_exec(
            *LAYERFOLD, *arguments, cwd=self.folder, env=environment, **pipes
        )
        output, errors = await process.communicate()
        if check and process.returncode:
            raise RuntimeError(f"layerfold {' '.join(arguments)}: {errors.decode()}")
        self.last_error, self.last_words = errors.decode(), " ".join((output + errors).decode().split())
        return None if process.returncode else output.decode()

    async def __aenter__(self):
        settings = tomllib.loads(self.config.read_text())
        self.storage, self.aggregators = (
            [Address(url, urlsplit(url).hostname) for url in settings[role]]
            for role in ("storage", "aggregators")
        )
        self.stores = self.storage
        self.trust_anew()
        return self

    async def __aexit__(self, *_):
        pass

    def trust_anew(self):
        self.ca = self.config.with_name("ca.crt")
        tls = self._tls = ssl.create_default_context(cafile=self.ca)
        if self.release:  # 0.1.0 shows its health only to a cluster certificate
            tls.load_cert_chain(self.config.with_name("cluster.crt"), self.config.with_name("cluster.key"))

    def failed(self):
        return []

    async def get(self, node, path):
        """The text of a successful answer, or None.

        It is timed on a thread. The phones can keep the loop seconds behind, which is no fault of a server.
        """

        def ask():
            address, deadline_s = urlsplit(node.url), time.monotonic() + ANSWER_S
            secure = functools.partial(HTTPSConnection, context=self._tls)
            connect = secure if address.scheme == "https" else HTTPConnection
            with (
                contextlib.suppress(OSError, HTTPException),
                contextlib.closing(connect(address.netloc, timeout=ANSWER_S)) as connection,
            ):
                connection.request("GET", path)
                text = (response := connection.getresponse()).read().decode()
                return text if response.status == 200 and time.monotonic() < deadline_s else None

        return await asyncio.get_running_loop().run_in_executor(_asking, ask)

    async def ready(self, nodes):
        return None not in [await self.get(node, "/readyz") for node in nodes]


class Cluster(Deployed):
    """With `namespaces`, this process is the router between hosts. Without, hosts are loopback addresses."""

    def __init__(self, folder, counts, namespaces, variant, release=None):
        """`counts` is the number of hosts of each kind."""
        super().__init__(folder, folder / "certs" / "operator" / "operator.toml")
        self.counts, self.namespaces, self.variant, self.release = counts, namespaces, variant, release
        pid = os.getpid()
        self.pattern = "10.9.{}.2" if namespaces else f"127.{pid // 250 % 250 + 1}.{pid % 250}.{{}}"
        self.next_hosts = dict(FIRST_HOSTS)
        self.storage, self.ledger, self.aggregators, self.all_ever = [], [], [], []

    @property
    def stores(self):
        return self.storage + self.ledger

    @property
    def voters(self):
        return self.ledger or self.storage

    @property
    def nodes(self):
        return self.stores + self.aggregators

    def failed(self):
        return [node.host for node in self.nodes if node.process and (node.process.poll() or 0) > 0]

    async def certs(self, *arguments):
        await self.command("certs", "certs", "--data-dir", str(self.folder / "data"), *arguments)
        if not self.variant.tls:
            for path in self.folder.glob("certs/*/**/*.toml"):
                without_tls(path)

    async def install(self, **counts):
        """Starts new hosts, and returns them by kind."""
        made = {kind: [self.new_node(kind) for _ in range(count)] for kind, count in counts.items()}
        hosts = {kind: ",".join(node.host for node in nodes) for kind, nodes in made.items() if nodes}
        await self.certs(*(f"--{kind}={names}" for kind, names in hosts.items()))
        for nodes in made.values():
            for node in nodes:
                if self.variant.storage_faults:
                    node.mount_own_disk()
                node.start()
        return made

    async def __aenter__(self):
        if self.namespaces:
            shell(f"ip link set lo up; {FORWARDING}; {ROOMY_SOCKETS}")
        made = await self.install(**self.counts)
        self.storage, self.ledger, self.aggregators = made["storage"], made["ledger"], made["aggregator"]
        self.trust_anew()
        return self

    async def __aexit__(self, *_):
        await asyncio.gather(*(node.kill() for node in self.all_ever))

    def new_node(self, kind):
        role, number = "storage" if kind == "ledger" else kind, self.next_hosts[kind]
        self.next_hosts[kind] += 1
        node = Node(role, self.pattern.format(number), self.folder, self.variant)
        node.release = self.release
        if self.namespaces:
            self._give_host(node, f"host{len(self.all_ever)}")
        self.all_ever.append(node)
        return node

    def _give_host(self, node, link):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE
        )
        holder.stdout.readline()
        node.enter = ["nsenter", "--target", str(holder.pid), "--net"]
        router, inside = node.host[:-1] + "1", " ".join(node.enter)
        shell(f"""ip link add name {link} type veth peer name eth0 netns {holder.pid}
            ip address add {router}/24 dev {link}; ip link set {link} up
            {inside} sh -ec 'ip link set lo up; ip address add {node.host}/24 dev eth0; ip link set eth0 up
                ip route add default via {router}'""")

    @contextlib.contextmanager
    def cut(self, senders, receivers, both_ways=True):
        """Drops packets silently. Phones still reach every host."""
        pairs = {(a.host, b.host) for a in senders for b in receivers if a is not b}
        pairs |= {(b, a) for a, b in pairs if both_ways}

        def rules(verb):
            lines = "".join(f"rule {verb} from {a} to {b} blackhole\n" for a, b in pairs)
            subprocess.run(["ip", "-batch", "-"], input=lines.encode(), check=True)

        rules("add")
        try:
            yield
        finally:
            rules("del")

    @contextlib.contextmanager
    def throttle(self, nodes, mbit_s):
        """Limits what the hosts receive."""
        links = [f"dev host{self.all_ever.index(node)} root" for node in nodes]
        shell(
            "\n".join(f"tc qdisc add {link} tbf rate {mbit_s}mbit burst 64k latency 200ms" for link in links)
        )
        try:
            yield
        finally:
            shell("\n".join(f"tc qdisc del {link}" for link in links))
