"""The operator's settings file, which tells every command where the cluster is."""

import json
import ssl
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Meta, Struct
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.protocol import tokens
from layerfold.protocol.masking import Seat
from layerfold.support import config
from layerfold.support.patterns import described
from layerfold.support.tls import Identity, is_loopback, operator_context
from layerfold.trust.keys import load_key

FILE_NAME = "operator.toml"
LOCAL_DIRECTORY = Path(".layerfold")

_Url = Annotated[str, described(r"^https?://[^/\s]+/?$", "https://HOST:PORT, with nothing after it")]
Urls = Annotated[list[_Url], Meta(min_length=1)]


class Servers(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    aggregators: Urls
    """Their URLs."""
    ca: str | None = None
    """What signed the aggregators' certificates, if the system does not trust it already."""

    def ssl_context(self) -> ssl.SSLContext:
        """For calls to the aggregators."""
        try:
            return operator_context(self.ca or None)
        except OSError as error:
            raise LayerfoldError(f"cannot load the CA certificate {self.ca}: {error}") from None


class OperatorSettings(Servers, frozen=True, kw_only=True):
    """The commands read these from `operator.toml`, which `certs` and `up` write."""

    storage: Urls = []
    """URLs of storage and ledger nodes."""
    operator_key: str = ""
    """The file of the operator's private key. `init` makes the cluster trust it."""
    token_file: str | None = None
    """In place of `operator_key` and `storage`: a viewer's or a scorer's token, for a machine that only runs
    `status` or `evaluate`."""
    maker_keys: str | None = None
    """A folder of MAKER.pem private keys. Only a test cluster has one: real makers keep their own."""
    cluster_tls: Identity | None = None
    """The certificate for reaching storage nodes."""
    holders: dict[str, Seat] = {}
    """Key holders, to which `init` gives seats."""

    def __post_init__(self) -> None:
        if bool(self.operator_key) == bool(self.token_file):
            raise ValueError("give either operator_key or token_file")

    @property
    def is_on_loopback(self) -> bool:
        return all(is_loopback(urlsplit(url).hostname or "") for url in (*self.aggregators, *self.storage))

    @property
    def key_path(self) -> Path:
        if not self.operator_key:
            raise LayerfoldError("this needs operator_key in the settings, and they have only token_file")
        return Path(self.operator_key)

    def operator_token(self, valid_s: float = 86_400) -> str:
        if self.token_file:
            try:
                data = Path(self.token_file).read_bytes()
                return "".join(data.decode(json.detect_encoding(data)).split())
            except (OSError, UnicodeError) as error:
                raise LayerfoldError(f"cannot read a token from {self.token_file}: {error}") from None
        return tokens.sign(load_key(self.key_path), "operator", valid_s=valid_s)

    def load_maker_keys(self) -> dict[str, Ed25519PrivateKey]:
        if self.maker_keys is None:
            return {}
        if not Path(self.maker_keys).is_dir():
            raise LayerfoldError(f"maker_keys: {self.maker_keys} is not a folder")
        return {path.stem: load_key(path) for path in sorted(Path(self.maker_keys).glob("*.pem"))}


def load(path: Path | None = None) -> OperatorSettings:
    """Read `path`, or else the file in this folder, or else the one that `layerfold up` wrote here."""
    usual = (Path(FILE_NAME), LOCAL_DIRECTORY / FILE_NAME)
    path = path or next((candidate for candidate in usual if candidate.exists()), None)
    if path is None:
        raise LayerfoldError(
            f"found neither {usual[0]} nor {usual[1]}: run `layerfold up` in this folder, or pass --config"
        )
    settings, folder = config.load(OperatorSettings, path, {}), path.resolve().parent

    def beside(name: str) -> str:
        return str(folder / Path(name).expanduser())

    tls = settings.cluster_tls
    return replace(
        settings,
        aggregators=[url.rstrip("/") for url in settings.aggregators],
        storage=[url.rstrip("/") for url in settings.storage],
        operator_key=settings.operator_key and beside(settings.operator_key),
        token_file=settings.token_file and beside(settings.token_file),
        maker_keys=settings.maker_keys and beside(settings.maker_keys),
        ca=settings.ca and beside(settings.ca),
        cluster_tls=tls and Identity(beside(tls.cert), beside(tls.key), tls.ca and beside(tls.ca)),
    )
