"""Calls the operator routes on whichever aggregator answers."""

import asyncio
import contextlib
import secrets
import ssl
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Any, TypedDict, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec

from layerfold.client.machine.asking import Failover, read_problem
from layerfold.client.retry import judge
from layerfold.client.servers import ProxiedRequest, RealClock, guarded
from layerfold.errors import LayerfoldError, Unavailable
from layerfold.protocol import commands, model_ids
from layerfold.protocol.channels import Order, Standing
from layerfold.protocol.makers import MakerFigures
from layerfold.protocol.masking import Seat
from layerfold.protocol.messages import Manifest, Receipt, Release, ServerInfo, Unhonoured, VersionRef
from layerfold.protocol.operator import (
    REACHES_HEADER,
    Deletions,
    Evaluation,
    HolderHealth,
    ModelRow,
    Overview,
    Status,
)
from layerfold.protocol.receipts import Proof
from layerfold.protocol.recipe import Precision, ReleasePrecision
from layerfold.protocol.records import Room
from layerfold.protocol.scores import Comparison, ComparisonResult
from layerfold.protocol.shipping import Shipping
from layerfold.protocol.weights import decode_manifest

T = TypeVar("T")

_HEAD_START_S = 0.5
_CHOICE_S = 3.0
_ATTEMPTS = 50
_INFO = "/v1/info"
_RECEIPTS_TIMEOUTS = 8
"""A server reads all of a round's receipts before it answers."""


class Pins(TypedDict, total=False):
    root_key: str
    manifest_key: str


class OperatorClient:
    """Holds no connection, so it needs no closing.

    A call begins with a server that is ready, tries each in turn, and goes round again for `patience_s`.
    It raises `Refusal` when a server says no, and `Unavailable` when none could answer.
    """

    def __init__(
        self,
        urls: Sequence[str],
        token: str | Callable[[str], str],
        ssl_context: ssl.SSLContext | None = None,
        *,
        patience_s: float = 10.0,
        timeout_s: float = 15.0,
        model: str | None = None,
        mark: int | None = None,
    ) -> None:
        """`model` is a name or an id. Without one, every call is about the cluster's first model.

        A `token` that is a function is given the cluster's id, and signs one.

        With a `mark`, its changes count as given at that moment, and one that it repeats is a copy.
        Otherwise each is given when it is called.
        """
        self._mark, self._ids = mark, dict[bytes, str]()
        self._query = {} if model is None else {"model": model}
        if model is not None:  # An unset shell variable must not stand for the first model.
            model_ids.checked_name(model.partition(".")[0])
        self._urls, self._token, self._ssl_context = list(urls), token, ssl_context
        self._failover: Failover | None = None
        self._patience_s, self._timeout_s = patience_s, timeout_s
        self.reaches = ""
        """The `REACHES_HEADER` of the last refusal."""

    def of_model(self, model: str | None) -> "OperatorClient":
        return OperatorClient(
            self._urls, self._token, self._ssl_context, patience_s=self._patience_s, model=model
        )

    async def status(self, history: int = 50) -> Status:
        return await self._get(f"/v1/admin/status?history={history}", Status)

    async def holders(self) -> list[HolderHealth]:
        """The models share them, so any that is served may answer."""
        return (await self._get("/v1/admin/status?history=0&any_model=1", Status)).holders

    async def lack_of_memory(self, kit_bytes: int) -> str | None:
        """Why some aggregator has no room for the model with a kit of that size."""
        return (await self._get(f"/v1/admin/room?kit_bytes={kit_bytes}", dict[str, str | None]))["lack"]

    async def rooms(self, has_a_model: bool) -> list[Room]:
        """Of the aggregators that are running, or of the smallest."""
        if not has_a_model:
            return [msgspec.convert(one["room"], Room) for one in await self._health() if "room" in one]
        return [await self.of_model(None)._get("/v1/admin/room-left", Room)] if await self.is_alive() else []

    async def overview(self) -> Overview:
        return await self._get("/v1/admin/models", Overview)

    async def model_ids(self) -> dict[str, str]:
        """By name: those that are served, and that the token allows. A maker's will do."""
        rows = await self._get("/v1/models", list[ModelRow])
        return {one.name: one.id or one.name for one in rows if one.version is not None}

    async def model_id(self) -> str:
        """For `models.find`, since a lost model may have its name too."""
        return (await self.version()).model or model_ids.UNNAMED

    async def model_names(self) -> list[str]:
        return list(await self.model_ids())

    async def marks(self, of_maker: bool = False) -> commands.Marks:
        """For a client whose changes rest on what it reads or asks first."""
        return await self._get(f"/v1/{'maker' if of_maker else 'admin'}/marks", commands.Marks)

    async def is_public(self) -> bool:
        """Whether an aggregator says that phones on other machines can reach it. This needs no model."""
        return any(one.get("public") for one in await self._health())

    async def is_alive(self) -> bool:
        return any(await self._health())

    async def _health(self) -> list[dict[str, Any]]:
        async def of(url: str) -> dict[str, Any]:
            with contextlib.suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with session.get(f"{url.rstrip('/')}/healthz", ssl=self._ssl_context or True) as answer:
                    return msgspec.json.decode(await answer.read(), type=dict[str, Any])
            return {}

        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(_CHOICE_S)) as session:
            return await asyncio.gather(*map(of, self._urls))

    async def pause(self) -> None:
        await self._command("POST", "/v1/admin/pause")

    async def pause_all(self) -> None:
        await self._command("POST", "/v1/admin/models/pause")

    async def resume(self) -> None:
        await self._command("POST", "/v1/admin/resume")

    async def end_round(self, number: int) -> None:
        """Have that round close with what it has. Nothing happens if it is published already."""
        await self._command("POST", f"/v1/admin/rounds/{number}/end")

    async def hurry_round(self, number: int) -> bool:
        """Have that round close now, but only if it would apply every update. Return whether it will."""
        return msgspec.json.decode(await self._command("POST", f"/v1/admin/rounds/{number}/hurry"), type=bool)

    async def unhonoured(self, round_number: int) -> list[Unhonoured]:
        return await self._get(f"/v1/receipts/{round_number}/unhonoured", list[Unhonoured])

    async def change_settings(self, changes: Mapping[str, Any]) -> None:
        """Merge `changes` into the settings of the next round."""
        await self._command("PATCH", "/v1/admin/settings", changes)

    async def change_retention(self, changes: Mapping[str, Any]) -> None:
        await self._command("PATCH", "/v1/admin/retention", changes)

    async def makers(self) -> dict[str, list[str]]:
        """Each with the ids of its keys."""
        return await self._get("/v1/admin/makers", dict[str, list[str]])

    async def add_key(self, maker: str, public_hex: str) -> None:
        await self._command("PUT", _key_path(maker, public_hex))

    async def rotate_key(self, maker: str, public_hex: str) -> None:
        """Trust that key, and revoke the maker's others."""
        await self._command("PUT", _key_path(maker, public_hex, "only-key"))

    async def revoke_key(self, maker: str, key_id: str) -> None:
        await self._command("DELETE", _key_path(maker, key_id))

    async def seat_holder(self, name: str, seat: Seat) -> None:
        await self._command("PUT", f"/v1/admin/holders/{quote(name, safe='')}", seat)

    async def unseat_holder(self, name: str) -> None:
        await self._command("DELETE", f"/v1/admin/holders/{quote(name, safe='')}")

    async def forget_aggregator(self, name: str) -> None:
        await self._command("DELETE", f"/v1/admin/absent/{quote(name, safe='')}")

    async def deletions(self, changes: Mapping[str, Any], unpin: int | None = None) -> Deletions:
        """What `change_retention(changes)` or `unpin` would delete."""
        query = "" if unpin is None else f"?unpin={unpin}"
        path = f"/v1/admin/retention/deletions{query}"
        return _decoded(await self._call("POST", path, changes), Deletions, path)

    async def release(
        self,
        version: int,
        makers: Sequence[str] = (),
        share: float = 1.0,
        precision: ReleasePrecision = "average",
    ) -> Release:
        """To every phone, or as a trial to a share of the phones of some makers."""
        message = {"version": version, "makers": makers, "share": share, "precision": precision}
        return await self._order("POST", "/v1/admin/release", Release, message)

    async def shipping(self) -> Shipping:
        return await self._get("/v1/admin/release", Shipping)

    async def promote(self, number: int | None = None) -> Shipping:
        """With the `number` of the shipping that was judged, a trial begun since then is not promoted."""
        return await self._follow_release("promote", number)

    async def roll_back(self) -> Shipping:
        return await self._follow_release("rollback")

    async def _follow_release(self, action: str, number: int | None = None) -> Shipping:
        message = {"number": (await self.shipping()).number if number is None else number}
        return await self._order("POST", f"/v1/admin/release/{action}", Shipping, message)

    async def pin(self, version: int) -> Shipping:
        return await self._order("PUT", f"/v1/admin/pins/{version}", Shipping)

    async def unpin(self, version: int) -> Shipping:
        return await self._order("DELETE", f"/v1/admin/pins/{version}", Shipping)

    async def revert(self, version: int) -> int:
        """Return the number under which that version's weights are about to be published again."""
        message = {"version": version, "id": secrets.token_hex(8)}
        return (await self._order("POST", "/v1/admin/revert", dict[str, int], message))["version"]

    async def adopt(self, version: int, copy: str, without_privacy: bool = False) -> int:
        """The same for another model's version, which `copies.lend` has copied."""
        message = {
            "version": version,
            "id": secrets.token_hex(8),
            "copy": copy,
            "without_privacy": without_privacy,
        }
        return (await self._order("POST", "/v1/admin/revert", dict[str, int], message))["version"]

    async def compare(
        self,
        candidate: int,
        against: int,
        phones: int | None = None,
        precision: Precision | None = None,
        copy: str = "",
    ) -> Comparison:
        """Have some phones of the next round score both versions, by default as shipped. See `status`."""
        message = {"candidate": candidate, "against": against, "phones": phones, "precision": precision}
        return await self._order("POST", "/v1/admin/comparison", Comparison, message | {"copy": copy})

    async def comparisons(self, version: int, aliases: Sequence[str] = ()) -> list[ComparisonResult]:
        """Those of its weights, on either side and under any number. The newest first.

        `aliases` are more `weights.identities` of it, which its manifest does not show.
        """
        query = f"?aliases={','.join(aliases)}" * bool(aliases)
        return await self._get(f"/v1/admin/comparisons/{version}{query}", list[ComparisonResult])

    async def current_release(self) -> Release:
        return await self._get("/v1/release", Release)

    async def record_evaluation(self, evaluation: Evaluation) -> None:
        await self._command("POST", "/v1/admin/evaluations", evaluation)

    async def version(self, version: int | None = None) -> VersionRef:
        """None is the latest."""
        return await self._get(f"/v1/versions/{'latest' if version is None else version}", VersionRef)

    async def receipts(self, round_number: int) -> list[Receipt]:
        """Needs a maker's token, and gives that maker's receipts."""
        return await self._get(f"/v1/receipts/{round_number}", list[Receipt])

    async def proof(self, round_number: int) -> Proof:
        return await self._get(f"/v1/receipts/{round_number}/proof", Proof)

    async def maker_figures(self) -> MakerFigures:
        return await self._get("/v1/maker", MakerFigures)

    async def channel(self) -> Standing:
        return await self._get("/v1/maker/channel", Standing)

    async def change_channel(self, order: Order) -> Standing:
        """Needs a shipper's token, which a maker's key signs."""
        return await self._order("POST", "/v1/maker/channel", Standing, order)

    async def cluster_id(self) -> str:
        return (await self._get(_INFO, ServerInfo)).cluster

    async def pins(self) -> Pins:
        """For the `Client` of an operator's own tool, which knows its servers by their certificates."""
        info = await self._get(_INFO, ServerInfo)
        return {"root_key": info.keyring.root_key} if info.keyring else {"manifest_key": info.manifest_key}

    async def file(self, name: str, model_id: str = "") -> bytes:
        """The caller checks the bytes against the name."""
        return await self._call("GET", f"/v1/files/{model_ids.folder_of(model_id)}{quote(name, safe='')}")

    async def manifest(self, version: int | None = None) -> Manifest:
        ref = await self.version(version)
        return decode_manifest(await self.file(ref.manifest, ref.model))

    async def _get(self, path: str, kind: type[T]) -> T:
        return _decoded(await self._call("GET", path), kind, path)

    async def _order(self, method: str, path: str, kind: type[T], message: object = None) -> T:
        return _decoded(await self._command(method, path, message), kind, path)

    async def _command(self, method: str, path: str, message: object = None) -> bytes:
        """Every copy has one id, and a mark with no rival before it. So at most one acts, and none late."""
        mark, query, own_id = self._mark, self._query, secrets.token_hex(8)
        if mark is None:
            marks = await self.marks(isinstance(message, Order))
            mark = marks.scores if isinstance(message, Evaluation) else marks.changes
            query = {"model": marks.model} if model_ids.scope_of(marks.model) else query
        else:
            own_id = self._ids.setdefault(msgspec.json.encode([method, path, message]), own_id)
        for _ in range(_ATTEMPTS):
            named = {commands.HEADER: str(commands.Command(own_id, mark))}
            try:
                return await self._call(method, path, message, named, query)
            except Unavailable as error:
                raise Unavailable(f"{error}. The change may have been made all the same") from None
            except commands.Stale as stale:
                mark = stale.mark
        raise Unavailable("other commands keep getting in first, so this one changed nothing")

    async def _call(
        self,
        method: str,
        path: str,
        message: object = None,
        more: Mapping[str, str] = {},
        query: Mapping[str, str] = {},
    ) -> bytes:
        if callable(sign := self._token) and path != _INFO:
            self._token = sign(await self.cluster_id())
        token = "" if callable(self._token) else self._token
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", **more}
        body = None if message is None else msgspec.json.encode(message)
        is_long = path.startswith("/v1/receipts/")
        silence_s = self._timeout_s * (_RECEIPTS_TIMEOUTS if is_long else 1)
        timeout = aiohttp.ClientTimeout(total=3600, connect=self._timeout_s, sock_read=silence_s)
        async with aiohttp.ClientSession(
            headers=headers, timeout=timeout, request_class=ProxiedRequest
        ) as session:

            async def attempt(url: str) -> bytes:
                async with (
                    self._unless_frozen(session, url) if is_long else contextlib.nullcontext(),
                    session.request(
                        method,
                        url + path,
                        params=query or self._query,
                        data=body,
                        ssl=self._ssl_context or True,
                        allow_redirects=False,
                    ) as response,
                ):
                    if response.status >= 300:
                        self.reaches = response.headers.get(REACHES_HEADER, "")
                        problem = await read_problem(response.content.iter_any())
                        if problem and problem.mark:
                            raise commands.Stale(problem.mark)
                        raise judge(response.status, problem)
                    return await response.read()

            self._failover = self._failover or Failover(await self._ready_first(session), RealClock())
            return await self._failover.persist(guarded(attempt), self._patience_s)

    @contextlib.asynccontextmanager
    async def _unless_frozen(self, session: aiohttp.ClientSession, url: str) -> AsyncIterator[None]:
        """Times out if `/healthz` does. A server that is only working on a long answer still gives that."""

        async def watch() -> None:
            while True:
                await asyncio.sleep(self._timeout_s)
                try:
                    async with asyncio.timeout(self._timeout_s):
                        (await session.get(f"{url}/healthz", ssl=self._ssl_context or True)).close()
                except TimeoutError:
                    return limit.reschedule(0)
                except (aiohttp.ClientError, OSError):
                    continue  # A server that drains takes no new call, and still answers the old one.

        async with asyncio.timeout(None) as limit:
            watching = asyncio.create_task(watch())
            try:
                yield
            finally:
                watching.cancel()

    async def _ready_first(self, session: aiohttp.ClientSession) -> list[str]:
        """Each silent server would cost a whole time-out, in the outages where commands are most urgent."""

        async def if_ready(url: str) -> str | None:
            await asyncio.sleep(0 if url == self._urls[0] else _HEAD_START_S)
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with session.get(f"{url.rstrip('/')}/readyz", ssl=self._ssl_context or True) as answer:
                    return url if answer.ok else None
            return None

        asked = [asyncio.create_task(if_ready(url)) for url in self._urls if len(self._urls) > 1]
        try:
            with contextlib.suppress(TimeoutError):
                for answer in asyncio.as_completed(asked, timeout=_CHOICE_S):
                    if ready := await answer:
                        return sorted(self._urls, key=lambda url: url != ready)
            return self._urls
        finally:
            for task in asked:
                task.cancel()
            await asyncio.gather(*asked, return_exceptions=True)


def _decoded(answer: bytes, kind: type[T], path: str) -> T:
    try:
        return msgspec.json.decode(answer, type=kind)
    except msgspec.DecodeError as error:
        raise LayerfoldError(f"cannot understand the answer to {path}: {error}") from None


def _key_path(maker: str, key: str, place: str = "keys") -> str:
    return f"/v1/admin/makers/{quote(maker, safe='')}/{place}/{quote(key, safe='')}"
