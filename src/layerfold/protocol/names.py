"""Blob names. Each ends in the hash of its bytes, so a blob verifies itself.

Phones trust a version's files by their names, so those take BLAKE3. Sums never leave the cluster, and are
hashed four times a commit only to catch damage, so they take XXH3-128. An update's digest may be either:
it is never compared between phones, so one that crafts a collision misleads only itself.
"""

import re
from collections.abc import Iterable
from typing import Literal, NamedTuple, cast, get_args

from blake3 import blake3
from xxhash import xxh3_128

from layerfold.protocol.messages import FileRef, Precision

Bytes = bytes | bytearray | memoryview
Kind = Literal[
    "weights",
    "asset",
    "manifest",
    "state",
    "learning",
    "receipts",
    "scores",
    "turns",
    "published",
    "terms",
    "kit",
    "runnable",
    "scales",
    "declared",
]
"""A "published" blob holds a `VersionRef`. It lets disks alone tell which manifest won.
A "declared" one tells them what privacy an operator has said was spent."""

PUBLIC_KINDS = ("weights", "asset", "manifest", "terms", "kit", "runnable", "scales")
CDN_SUFFIX = ".bin"
"""A public file is also served with this after its name, because some CDNs cache only known extensions."""

REPLAY_SEQUENCE = 10**18 - 1
"""Replayed sums are named as this commit of the replayer, so no node sweeps them while it may list them."""

FIRST_SCOPE = ""
"""Each model has a scope, which keeps its keys and blobs apart. The first model's have no mark."""

_SCOPED = re.compile(r"([^._]*)_([0-9a-f]{16})(\..*)")
_VERSION_FILE = re.compile(r"v([0-9]{1,18})-([a-z]{1,16})\.[0-9a-f]{64}")
_PART = re.compile(r"(.*)\.([0-9]{1,18})-([0-9]{1,18})")
_SUM = re.compile(
    r"(?:sum|log)-([0-9]{1,18})-([0-9a-f]{1,32})-([0-9]{1,18})-(?:[0-9]{1,5}-)?[0-9]{1,9}\.[0-9a-f]{32}"
)


class VersionFileName(NamedTuple):
    version: int
    kind: str


class SumName(NamedTuple):
    """The commit that stored a sum or a log."""

    round: int
    incarnation: str
    sequence: int


class Bundle(NamedTuple):
    """All of a version's layer files, one after another. It is not stored, and its parts verify it."""

    manifest: str
    precision: Precision

    @property
    def name(self) -> str:
        return f"{self.manifest}.{self.precision}"


def parse_bundle(name: str) -> Bundle | None:
    manifest, _, precision = name.rpartition(".")
    return Bundle(manifest, cast(Precision, precision)) if precision in get_args(Precision) else None


def part_of(name: str, span: range | None) -> str:
    """Those bytes of a file are served under this name, for a CDN that would not cache it whole."""
    return f"{name}.{span.start}-{span.stop}" if span else name


def parse_part(name: str) -> tuple[str, range | None]:
    found = _PART.fullmatch(name)
    return (found[1], range(int(found[2]), int(found[3]))) if found else (name, None)


def digest(data: Bytes) -> str:
    return blake3(data).hexdigest()


def keyed_hash(total_hash: str, digests: Iterable[str]) -> str:
    """Only someone who has the `digests` of all of a round's receipts can check it."""
    return digest(" ".join([total_hash, *sorted(digests)]).encode())


def hasher_for(name: str) -> blake3 | xxh3_128:
    """The length of the hash that ends a name says which it is."""
    return xxh3_128() if len(name.rpartition(".")[2]) == 32 else blake3()


def matches(name: str, data: Bytes) -> bool:
    hasher = hasher_for(name)
    hasher.update(data)
    return name.rpartition(".")[2] == hasher.hexdigest()


def version_file(version: int, kind: Kind, data: Bytes) -> FileRef:
    """Name a file by the version that first holds it. No later version can make that name again."""
    return FileRef(f"v{version}-{kind}.{digest(data)}", len(data))


def sum_file(commit: SumName, layer: int, part: int, data: Bytes) -> str:
    """Equal bytes in two sums get two names, so that deleting one cannot take the other."""
    content = xxh3_128(data).hexdigest()
    return f"sum-{commit.round}-{commit.incarnation}-{commit.sequence}-{layer}-{part}.{content}"


def log_file(commit: SumName, segment: int, data: Bytes) -> str:
    return hashed_log_file(commit, segment, xxh3_128(data))


def hashed_log_file(commit: SumName, segment: int, hasher: xxh3_128) -> str:
    return f"log-{commit.round}-{commit.incarnation}-{commit.sequence}-{segment}.{hasher.hexdigest()}"


def parse(name: str) -> VersionFileName | SumName | None:
    if found := _VERSION_FILE.fullmatch(name):
        return VersionFileName(int(found[1]), found[2])
    if found := _SUM.fullmatch(name):
        return SumName(int(found[1]), found[2], int(found[3]))
    return None


def sequence_of(name: str) -> int:
    """Of the commit that stored this sum or log."""
    commit = parse_stored(name)
    assert isinstance(commit, SumName)
    return commit.sequence


def scoped(name: str, scope: str) -> str:
    """As storage nodes know that model's blob. Manifests, the ledger and phones use `name`."""
    return name.replace(".", f"_{scope}.", 1) if scope else name


def unscoped(stored: str) -> tuple[str, str]:
    """The name and the scope, of a blob or of one of its pieces."""
    found = _SCOPED.fullmatch(stored)
    return (found[1] + found[3], found[2]) if found else (stored, FIRST_SCOPE)


def within(scope: str, stored: Iterable[str]) -> set[str]:
    """Those that are that model's, by its own names."""
    return {name for name, its_scope in map(unscoped, stored) if its_scope == scope}


def parse_stored(stored: str) -> VersionFileName | SumName | None:
    return parse(unscoped(stored)[0])
