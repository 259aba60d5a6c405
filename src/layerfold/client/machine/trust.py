"""Which keys and certificate authorities a phone believes."""

import contextlib
import dataclasses
import re
from urllib.parse import urlsplit

import msgspec

from layerfold.client.machine.asking import Aggregators, doubting
from layerfold.errors import LayerfoldError
from layerfold.protocol import keyring, model_ids, names, receipts
from layerfold.protocol.messages import PROTOCOL_VERSION, Receipt, ServerInfo, SignedKeyring
from layerfold.support.tls import is_loopback


def _checked(name: str, key: str | None) -> str | None:
    if key is not None and not re.fullmatch(r"[0-9a-fA-F]{64}", key.strip()):
        raise LayerfoldError(f"{name} must be 64 hex digits")
    return key and key.strip().lower()


class _OtherCluster(LayerfoldError):
    pass


class Anchor:
    """Follows the keyring that `root_key` signs, and fetches it again whenever what it has stops working."""

    def __init__(
        self,
        servers: Aggregators,
        root_key: str | None,
        manifest_key: str | None,
        saved: str | None,
        cluster: str | None,
        follows_authorities: bool,
    ) -> None:
        self._servers, self._follows_authorities = servers, bool(root_key and follows_authorities)
        if self._follows_authorities:
            servers.on_unknown_certificate = self._on_unknown_certificate
        self._root_key, self._pinned = _checked("root_key", root_key), _checked("manifest_key", manifest_key)
        if root_key and manifest_key:
            raise LayerfoldError("give root_key or manifest_key, not both")
        if cluster is not None and not root_key:
            raise LayerfoldError("cluster needs root_key, whose keyring names it")
        self._cluster = "" if cluster is None else keyring.checked_cluster_id(cluster)
        """If the app names none, that of the first keyring."""
        self._ring = keyring.Keyring(number=0, manifest_key=self._pinned or "")
        self.saved: str | None = None
        self._stated_cluster: str | None = None
        if saved and root_key:
            try:
                signed = msgspec.json.decode(saved, type=SignedKeyring)
            except (ValueError, RecursionError) as error:
                raise LayerfoldError(f"the saved keyring is damaged: {error}") from None
            # One that was saved before the app shipped with a new root or cluster says nothing any more.
            if signed.root_key == self._root_key or keyring.is_of(signed, self._root_key or ""):
                with contextlib.suppress(_OtherCluster):
                    self._adopt(signed)

    @property
    def pinned_key(self) -> str:
        return self._pinned or ""

    @property
    def cluster(self) -> str:
        """Empty unless a keyring has named it."""
        return self._cluster

    async def stated_cluster(self) -> str:
        """With a pinned key, a server's word for it. That tells of a mistake, and not of a lie."""
        if self._pinned and self._stated_cluster is None:
            self._stated_cluster = (await self._servers.call("/v1/info", ServerInfo)).cluster
        return self._cluster or self._stated_cluster or ""

    async def learn_cluster(self) -> None:
        if self._root_key and not self._cluster:
            await self._refresh(self._servers)

    def require_key(self) -> None:
        is_local = all(is_loopback(urlsplit(url).hostname or "") for url in self._servers.urls)
        if not (self._root_key or self._pinned or is_local):
            raise LayerfoldError(
                "off loopback a server's word on its own key is not believed: pass the cluster's root_key"
            )

    async def believes(self, signature_hex: str, data: names.Bytes, of: Receipt | None = None) -> bool:
        """By today's key, or by the one that signs the receipts of that round and model."""

        def holds() -> bool:
            ring = self._ring
            key = ring.receipt_key(of.round, model_ids.scope_of(of.model)) if of else ring.manifest_key
            return keyring.is_signed(key, signature_hex, data)

        if holds():
            return True
        if of or not self._pinned:
            await self._refresh(self._servers)
        return holds()

    async def check_receipt(self, receipt: Receipt) -> None:
        if not await self.believes(receipt.signature, receipts.statement(receipt).encode(), receipt):
            raise LayerfoldError(
                "the receipt is not signed by manifest_key, so the update may or may not have been counted"
            )

    async def check_server(self, url: str) -> None:
        """Raises if the address has passed to another cluster."""
        info: ServerInfo = await self._servers.ask(url + "/v1/info", ServerInfo)
        if self._root_key:
            await self._take(info)
        elif self._pinned not in (None, info.manifest_key):
            raise LayerfoldError("the server does not sign with manifest_key")

    async def check_refuser(self, url: str) -> None:
        """As `check_server`, but a server that refuses must not be the first to name the cluster."""
        if self._cluster or self._pinned:
            await self.check_server(url)

    async def _on_unknown_certificate(self, address: str) -> None:
        """The server that showed the certificate answers for it. Any may do so for a CDN."""
        servers = self._servers
        urls = [url for url in servers.urls if urlsplit(url)[:2] == urlsplit(address)[:2]] or servers.urls
        once = Aggregators(urls, servers.world, dataclasses.replace(servers.timeouts, call_patience_s=0))
        once.authorities = None  # A keyring proves itself, and the request for it holds no credential.
        with doubting():
            await self._refresh(once)

    async def _refresh(self, servers: Aggregators) -> None:
        self.require_key()
        await servers.call("/v1/info", ServerInfo, check=self._take)

    async def _take(self, info: ServerInfo) -> None:
        if info.protocol != PROTOCOL_VERSION:
            raise LayerfoldError(f"the server speaks protocol {info.protocol}, not {PROTOCOL_VERSION}")
        if not self._root_key:  # With no key pinned either, this is loopback, and the server's word will do.
            key, signed = self._pinned or info.manifest_key, info.keyring
            self._ring = keyring.Keyring(number=0, manifest_key=key)
            if signed and (
                not self._pinned
                or keyring.is_signed(key, info.countersignature, keyring.to_countersign(signed))
            ):
                earlier = keyring.verify(signed, signed.root_key).earlier_keys
                self._ring = msgspec.structs.replace(self._ring, earlier_keys=earlier)
            return
        self._adopt(info.keyring)

    def _adopt(self, signed: SignedKeyring | None) -> None:
        ring, held = keyring.verify(signed, self._root_key or ""), self._ring.number
        if self._cluster not in ("", ring.cluster_id):
            raise _OtherCluster(
                f"the server is of the cluster {ring.cluster_id}, and this phone of {self._cluster}. "
                "To move it, pass the new id as `cluster`"
            )
        if ring.number < held:
            raise LayerfoldError(f"the server offers keyring {ring.number}, and {held} replaced it")
        assert signed
        self._ring, self._cluster = ring, ring.cluster_id
        if self._follows_authorities:
            self._servers.authorities = ring.authorities
        self.saved = msgspec.json.encode(msgspec.structs.replace(signed, root_key=self._root_key)).decode()
