"""The settings of one aggregator process."""

from typing import Annotated, NamedTuple
from urllib.parse import urlsplit

from msgspec import Meta, Struct

from layerfold.protocol import model_ids
from layerfold.protocol.names import CDN_SUFFIX
from layerfold.support.heap import machine_bytes
from layerfold.support.patterns import described
from layerfold.support.tls import Identity, is_loopback

OWN_FILES = "/v1/files/"
KERNEL_SHARE = 0.02
_PORT = r"([1-5]?[0-9]{1,4}|6[0-4][0-9]{3}|65[0-4][0-9]{2}|655[0-2][0-9]|6553[0-5])"
_HOST_AND_PORT = rf"^$|^([\w.-]+|\[[0-9a-fA-F:.]+\]):{_PORT}$"

Interval = Annotated[float, Meta(ge=0, le=3600)]
Period = Annotated[float, Meta(gt=0, le=3600)]
Positive = Annotated[int, Meta(ge=1)]


class Places(NamedTuple):
    """Of one model's files, as phones are told."""

    files_url: str | None
    files_suffix: str
    sealed_url: str


class AggregatorSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """`layerfold aggregator` reads these from `aggregator.toml`, which `certs` writes."""

    storage: Annotated[list[str], Meta(min_length=1)]
    """URLs of storage and ledger nodes. Most must be of current nodes."""
    name: str = ""
    """Unique in the cluster, and best kept across restarts. The default is the host's name and the port."""
    listen: str = "127.0.0.1:7300"
    """The address for phones and operators. `[::]:PORT` is every address, IPv4 and IPv6, and `0.0.0.0:PORT`
    is IPv4 only."""
    peer_address: Annotated[str, described(_HOST_AND_PORT, "HOST:PORT")] = ""
    """`HOST:PORT` at which other aggregators fetch its sums. `certs` writes it. Change it behind a NAT. The
    default is its address toward storage, and 1,000 above the port of `listen`."""
    # It spares a passed-on upload a handshake and a second trip. It is off because a server cannot know
    # whether phones can reach it. Set it where they can, with several models. See journal/placement.md.
    url: Annotated[str, described(r"^$|^https?://[^/?#\s@]+(/[^?#\s]*)?$", "a URL with no ? or #")] = ""
    """Where phones reach this very server, and no other. Invitations then send them straight to the servers
    that [their model lives on](docs/operations.md#placement). Leave it empty if phones can reach only a load
    balancer: the servers then pass uploads on to each other."""
    site: Annotated[str, Meta(max_length=64)] = ""
    """The name of its site or zone. A model's standby is in another site than its home. With none, the server
    is taken to be alone in its site."""
    # Off, since the loss of a server that nothing replaces must page someone. See journal/elastic-pool.md.
    in_pool: bool = False
    """It is one of [a pool](docs/operations.md#a-pool-that-follows-the-load), which a scaler starts and
    stops. It hands its models over before it leaves, and its loss pages nobody. `certs --pool` writes it."""
    link_gbit_s: Annotated[float, Meta(gt=0, le=10_000)] = 10.0
    """What its network link carries each way. Only `layerfold_load` and the warnings of `status` go by it."""
    scratch_dir: str | None = None
    """For slow and cut uploads. The default is the system's temporary folder."""
    files_url: Annotated[
        str, described(r"^(https?://[^/?#\s]|/)[^?#\s]*$", "a URL or a path, with no ? or #")
    ] = OWN_FILES
    """Where phones download from: a CDN's address, or this server's. Phones fall back to the aggregators only
    for a manifest. Behind a CDN each round sends a few phones first, and the first round after a start grows
    from a ninth of the goal. So name any cache here, or the first round that overloads it is spoiled."""
    sealed_url: Annotated[str, described(r"^$|^https?://[^/?#\s][^?#\s]*$", "a URL with no ? or #")] = ""
    """Where phones first try for [encrypted files](docs/operations.md#encrypted-files): a CDN, or
    `plain_listen`. Only the latest two versions and those released or compared are served that way, which
    takes as much memory again as the files that are served. After any failure a phone goes to `files_url`, as
    phones of 0.4.0 always do."""
    cdn_file_mb: Positive = 450
    """The largest file that the CDN caches. Phones fetch larger ones in parts, though apps of 0.4.0 split no
    single layer or frozen file."""
    plain_listen: Annotated[str, described(_HOST_AND_PORT, "HOST:PORT")] = ""
    """HOST:PORT that serves those files without TLS, and nothing else. That takes most of the cost out of
    downloads, a round's largest part. It is off because Android and iOS refuse cleartext unless the app makes
    an exception. Turn it on once the makers' apps do, if there is no CDN (journal/sealed-downloads.md)."""

    tls: Identity | None = None
    """Its certificate toward phones."""
    cluster_tls: Identity | None = None
    """Its certificate toward storage and other aggregators."""
    private_network: bool = False
    """Allows [plain HTTP](docs/security.md#tls) everywhere."""
    proxy_ends_tls: bool = False
    """Allows plain HTTP from phones, which come through a proxy that has TLS."""

    seal_key: str | None = None
    """The file of the [storage encryption key](docs/security.md#the-seal-key). It is required unless all
    storage is on loopback."""

    commit_interval_s: Interval = 1.5
    """The time between commits. Longer costs less, and delays receipts. Unless `invite_s=0`, slow commits
    start sooner, to keep waits within 4/3 of it. A round's last updates do not wait."""
    busy_commit_interval_s: Interval = 3.0
    """The same once `busy_updates` are waiting, and more are coming. Never less than `commit_interval_s`."""
    busy_updates: Positive = 48
    """How many waiting updates make it busy."""
    poll_s: Period = 0.5
    """How often the ledger is read. In the middle of a long round, reads are three times as far apart, or 3.5
    if one waits to go with a commit. They are up to 6 s apart once no aggregator has had a request for 90 s,
    or 24 s for any model but the first. A scrape with a token is a request. An invitation, `latest` and
    `release` wait for a read."""
    bookkeepers: Positive = 3
    """How many aggregators read every commit and hold the round's receipts in memory. The others take the
    counts from the leader, up to about 4 s late, so that the ledger's load does not grow with the square of
    the aggregators (journal/bookkeepers.md). Give all the same value."""
    fence_after_s: Period = 2.5
    """An aggregator that is silent this long, or half a second more, is fenced. Until then its phones cannot
    be counted elsewhere. In an idle cluster it may take 20 s, or 50 s for any model but the first, or this
    long from the next request. One whose process has died on a running machine is fenced at once."""
    give_up_s: Period = 15.0
    """One that cannot finish a claim, commit or close for this long fences itself. No aggregator joins until
    it reaches most storage nodes."""
    flush_s: Period = 5.0
    """How long a closing round waits for a late commit. [Its other
    waits](docs/guarantees.md#what-a-close-waits-for) follow from this."""
    drain_s: Interval = 25.0
    """How long SIGTERM waits for uploads that are still arriving. SIGHUP is only logged, by both servers."""

    threads: Annotated[int, Meta(ge=0, le=256)] = 0
    """For each of handshakes, uploads and downloads. The default is half the cores, and at most 16."""
    answer_s: Period = 2.5
    """A phone's small request that waits this long for storage is told to try again."""
    idle_s: Period = 30.0
    """How long an upload or a download may stall."""
    max_open_uploads: Positive = 12_000
    """Uploads in progress at once."""
    memory_gb: Annotated[float, Meta(ge=0, le=100_000)] = 0
    """[All of its memory](docs/operations.md#memory). Give all the same value, and set it if the host runs
    other servers. The default is four fifths of the machine's, container's or unit's. With less, commits are
    smaller, a close takes fewer layers at once, and files that the round does not train from may wait.
    Outside the bound are up to 320 KiB a connection, the sums of a second aggregator that dies in one close,
    and the updates that a round still needs while `scratch_dir` has failed. Lower it between rounds, since
    logs that are already stored keep their size. So do those of a server that had fewer models than its
    heir. `layerfold_memory_overflow_bytes` rises when it needs more than it had planned."""
    memory_mb: Positive = 1440
    """The most of that for transfers, besides one update that is too large for it. When it runs short, the
    slowest uploads go to files."""
    spool_mb: Positive = 32_768
    """Room in `scratch_dir` for the bodies of slow and cut uploads. Each reserves its whole size."""
    resume_s: Interval = 120.0
    """How long the start of a cut upload is kept."""

    def __post_init__(self) -> None:
        if self.plain_listen and not self.sealed_url:
            raise ValueError("plain_listen needs sealed_url, as phones reach it: http://HOST:PORT/v1/sealed/")

    @property
    def is_public(self) -> bool:
        """Whether phones on other machines can reach this aggregator."""
        host = urlsplit(f"//{self.listen.rpartition('//')[2]}").hostname or ""
        return self.proxy_ends_tls or not is_loopback(host)

    @property
    def memory_bytes(self) -> int:
        return int(self.memory_gb * 1e9 or 0.8 * machine_bytes())

    @property
    def kernel_bytes(self) -> int:
        """What the kernel may hold for uploads. It gets as much for downloads."""
        return min((self.memory_mb // 10) << 20, int(KERNEL_SHARE * self.memory_bytes))

    @property
    def cdn(self) -> tuple[str | None, str]:
        """What goes before and after a file's name. None first if phones download from this server."""
        url = self.files_url.rstrip("/") + "/"
        return (None, "") if url == OWN_FILES else (url, CDN_SUFFIX)

    def places(self, model: str) -> Places:
        (url, suffix), folder = self.cdn, model_ids.folder_of(model)
        sealed_url = self.sealed_url and f"{self.sealed_url.rstrip('/')}/{folder}"
        return Places((url or OWN_FILES) + folder if folder else url, suffix, sealed_url)

    @property
    def part_bytes(self) -> int:
        return self.cdn_file_mb << 20 if self.has_cdn else 0

    @property
    def has_cdn(self) -> bool:
        """Whether the usual download passes by the aggregators."""
        return not self.plain_listen and bool(self.cdn[0] or self.sealed_url)
