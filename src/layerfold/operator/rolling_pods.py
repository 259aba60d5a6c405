"""Replaces the Helm chart's outdated pods in turn. Kubernetes cannot roll across StatefulSets by itself."""

import asyncio
import ssl
from collections.abc import Callable
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp

from layerfold.errors import LayerfoldError, Unavailable, describe
from layerfold.operator import rolling
from layerfold.protocol.wording import listed

_CALL_S = 30
_RETRY_S = 1.0
_ENDING_S = 120
_AGGREGATORS = "app.kubernetes.io/component=aggregator"
Item = dict[str, Any]


class _Pod(NamedTuple):
    name: str
    uid: str
    is_ready: bool
    is_outdated: bool
    has_a_process: bool


def _pod_of(found: Item | None, its_set: Item) -> _Pod:
    """A pod that is ending, or not made yet, comes back with the present values."""
    if found is None or "deletionTimestamp" in found["metadata"]:
        return _Pod("", "", False, False, True)
    own = found["metadata"]
    conditions = found["status"].get("conditions", ())
    is_ready = any((one["type"], one["status"]) == ("Ready", "True") for one in conditions)
    is_outdated = own["labels"]["controller-revision-hash"] != its_set["status"]["updateRevision"]
    runs = any("running" in one.get("state", ()) for one in found["status"].get("containerStatuses", ()))
    return _Pod(own["name"], own["uid"], is_ready, is_outdated, runs)


def _is_rolled_out(pool: Item) -> bool:
    """No pod of earlier values is left, and one that has the present ones is ready."""
    status = pool.get("status", {})
    is_seen = status.get("observedGeneration", 0) >= pool["metadata"]["generation"]
    has_no_old_pod = status.get("updatedReplicas", 0) == status.get("replicas", 0)
    return is_seen and has_no_old_pod and bool(status.get("readyReplicas") or not pool["spec"]["replicas"])


class _Api:
    def __init__(
        self, session: aiohttp.ClientSession, url: str, account: Path, helm_release: str, wait_s: float
    ) -> None:
        self._session = session
        self._url = url
        self._token = account / "token"
        self._place = f"namespaces/{(account / 'namespace').read_text().strip()}"
        self._servers = f"?labelSelector=layerfold/server,app.kubernetes.io/instance={helm_release}"
        self._pools = f"?labelSelector=app.kubernetes.io/instance={helm_release},{_AGGREGATORS}"
        self._wait_s = wait_s

    async def _once(self, method: str, path: str, body: Item | None) -> Item:
        headers = {"Authorization": f"Bearer {self._token.read_text().strip()}"}  # It is renewed in place.
        try:
            async with self._session.request(method, self._url + path, json=body, headers=headers) as answer:
                said: Item = await answer.json()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise Unavailable(f"Kubernetes did not answer: {describe(error)}") from None
        is_gone = body and answer.status in (HTTPStatus.NOT_FOUND, HTTPStatus.CONFLICT)
        if not (answer.ok or is_gone):
            is_for_now = answer.status == HTTPStatus.TOO_MANY_REQUESTS or answer.status >= 500
            raise (Unavailable if is_for_now else LayerfoldError)(f"{path}: {said.get('message')}")
        if any(_is_unseen(one) for one in said.get("items", ())):
            raise Unavailable("Kubernetes has not taken up the chart's new values")
        return said

    async def _call(self, method: str, path: str, body: Item | None = None) -> Item:
        deadline_s = (clock := asyncio.get_running_loop().time)() + self._wait_s
        while True:
            try:
                return await self._once(method, path, body)
            except Unavailable:
                if clock() > deadline_s:
                    raise
            await asyncio.sleep(_RETRY_S)

    async def pods(self) -> dict[rolling.Server, _Pod]:
        sets = await self._call("GET", f"/apis/apps/v1/{self._place}/statefulsets{self._servers}")
        listed = await self._call("GET", f"/api/v1/{self._place}/pods{self._servers}")
        by_name = {one["metadata"]["name"]: one for one in listed["items"]}
        found = {}
        for one in sets["items"]:
            name = one["metadata"]["name"]
            role = one["metadata"]["labels"]["app.kubernetes.io/component"]
            found[rolling.Server(name, role)] = _pod_of(by_name.get(f"{name}-0"), one)
        return found

    async def look(self) -> rolling.Look:
        pods = (await self.pods()).items()
        ready = {server for server, pod in pods if pod.is_ready}
        return rolling.Look(ready, {server for server, pod in pods if not pod.has_a_process})

    async def why_pools_are_behind(self) -> str | None:
        """Kubernetes replaces their pods itself."""
        pools = await self._call("GET", f"/apis/apps/v1/{self._place}/deployments{self._pools}")
        behind = [one["metadata"]["name"] for one in pools["items"] if not _is_rolled_out(one)]
        return f"the pool {behind[0]} has old pods, or no new one that is ready" if behind else None

    async def end(self, pod: _Pod) -> None:
        """The disruption budget keeps this apart from a drain, but would spare even a broken pod."""
        path = f"/api/v1/{self._place}/pods/{pod.name}"
        only_this = {"preconditions": {"uid": pod.uid}}
        if pod.is_ready:
            eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}}
            await self._call("POST", f"{path}/eviction", eviction | {"deleteOptions": only_this})
        else:
            await self._call("DELETE", path, only_this)


def _is_unseen(item: Item) -> bool:
    """A StatefulSet's `updateRevision` is that of the values which its controller has seen."""
    is_set = "serviceName" in item["spec"]
    return is_set and item["status"].get("observedGeneration", 0) < item["metadata"]["generation"]


async def roll(
    url: str, account: Path, helm_release: str, wait_s: float, tell: Callable[[str], None]
) -> None:
    """Safe to run again."""
    try:
        trust = ssl.create_default_context(cafile=account / "ca.crt")
    except OSError as error:
        raise LayerfoldError(f"cannot read {account / 'ca.crt'}: {error}") from None
    trust.verify_flags &= (
        ~ssl.VERIFY_X509_STRICT
    )  # Some clusters' authorities lack extensions that it asks for.
    connector = aiohttp.TCPConnector(ssl=trust)
    timeout = aiohttp.ClientTimeout(_CALL_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        api = _Api(session, url, account, helm_release, wait_s)

        async def end(server: rolling.Server) -> None:
            if (pod := (await api.pods())[server]).is_outdated:
                await api.end(pod)

        async def not_made_again() -> str | None:
            away = [server.name for server, pod in (await api.pods()).items() if not pod.name]
            return f"the old pod of {listed(away)} has not ended" if away else None

        while True:
            pods = await api.pods()
            nodes_first = sorted(pods, key=lambda one: one.role == "aggregator")
            if not (outdated := {server: [server] for server in nodes_first if pods[server].is_outdated}):
                break
            tell(f"{(await rolling.restart_one(outdated, pods, api.look, end, wait_s)).name}: replaced")
        try:  # One that was not ready has not been waited for.
            await rolling.until_none(not_made_again, min(wait_s, _ENDING_S))
        except LayerfoldError:  # A dead machine's never ends, which is no reason to undo an upgrade.
            tell(f"Its machine may be down: {await not_made_again() or 'a pod was slow to end'}.")
        await rolling.until_none(api.why_pools_are_behind, wait_s)
