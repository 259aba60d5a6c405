"""Tokens, roles, revocation, the protocol's limits and caching, on every aggregator."""

import asyncio
import time

from tests.audit import formats
from tests.audit.drills.drill import MAKERS, Drill, one

LATEST, YEAR_S = "/v1/versions/latest", 365 * 86400
# Three times the default `poll_s`.
TICKET_LAG_S = 1.5


class Guards(Drill):
    async def run(self):
        await self.init({"privacy": "off"})
        await self.play_round()
        for url in self.phones.urls:
            self.server = url
            await self.tokens()
            await self.limits()
            await self.caching()
        await self.revoke()

    async def ask(self, path, token=None, method="GET", headers=None, **options):
        headers = (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        async with self.phones.session.request(
            method, self.server + path, headers=headers, **options
        ) as answer:
            await answer.read()
            return answer.headers.get("Layerfold-Reason", answer.status), answer.headers

    async def expect(self, due, case, *arguments, **options):
        got, headers = await self.ask(*arguments, **options)
        self.note(due, case, got)
        return headers

    def note(self, due, case, got):
        self.record.add("guard", case=case, server=self.server, due=due, got=got)

    async def tokens(self):
        now, key = int(time.time()), self.key(MAKERS[0])
        for due, claims in (
            (200, {"aud": ["layerfold:phone"], "nbf": now + 200, "sub": "Az09._=-" * 8}),
            ("bad_token", {"exp": now - 3600}),
            ("bad_token", {"exp": now + 11 * YEAR_S}),
            ("bad_token", {"nbf": now + 1000}),
            ("bad_token", {"iss": MAKERS[1]}),
            ("bad_token", {"sub": "p" * 65}),
            ("bad_token", {"sub": "a/b"}),
            ("bad_token", {"aud": ["layerfold:phone", "layerfold:maker"]}),
            ("bad_token", {"aud": "layerfold:operator"}),
        ):
            await self.expect(due, claims, LATEST, self.phones.sign(key, "phone", MAKERS[0], "p", **claims))
        await self.expect("bad_token", "no token", LATEST)
        await self.expect("bad_token", "no cluster", LATEST, formats.token(key, "phone", MAKERS[0], "p"))
        await self.expect(
            "bad_token", "a stranger", LATEST, self.phones.sign(self.key("root"), "phone", "acme", "p")
        )
        viewer = (await self.cluster.command("token", "viewer")).strip()
        await self.expect(200, "a viewer", LATEST, viewer)
        for path in ("/v1/maker", "/v1/receipts/1", "/v1/receipts/1/proof", "/v1/receipts/1/unhonoured"):
            for token in (viewer, self.phones.token(MAKERS[0], "p")):
                await self.expect("forbidden", path, path, token)
        counted = self.phones.uploads[0]
        path, ticket = f"/v1/updates/{counted['about']['digest']}", counted["ticket"]
        altered = ticket[:9] + "AB"[ticket[9] == "A"] + ticket[10:]
        for case, token in (("no ticket", None), ("altered", altered), ("a token", self.phones.reader_token)):
            await self.expect("bad_ticket", case, path, token)

    async def limits(self):
        token, path = self.phones.token(MAKERS[0], "p"), f"/v1/updates/{'0' * 32}"
        request = {"profile": {"budget": 2}}
        await self.expect(
            "too_large", "JSON", "/v1/check-in", token, "POST", json=request | {"x": "x" * 2**16}
        )
        await self.expect(
            200, "an unknown field", "/v1/check-in", token, "POST", json=request | {"x": "x" * 60000}
        )
        await self.expect(400, "a long header", LATEST, token, headers={"X": "x" * 8200})
        await self.expect(400, "a long line", f"{LATEST}?x={'x' * 8200}", token)
        await self.expect(400, "many headers", LATEST, token, headers={f"X{i}": "x" for i in range(65)})
        ticket = (await self.invited())["reply"]["ticket"]
        await self.expect("too_large", "an update", path, ticket, "PUT", data=bytes(2**21), expect100=True)
        ticket, began = (await self.invited())["reply"]["ticket"], self.record.now()
        answers = [(await self.ask(path, ticket, "PUT", data=b"damaged"))[0] for _ in range(12)]
        if self.record.now() - began < 1:
            self.note(["digest_mismatch"] * 10 + ["rate_limited"] * 2, "twelve uploads", answers)

    async def caching(self):
        name = (await self.phones.insist(self.phones.get_version, 1))["reply"]["manifest"]
        for file in (name, f"{name}.int6", (await self.manifest(1))["layers"][5]["int6"]["name"]):
            headers = await self.expect(200, "a suffix", f"/v1/files/{file}.bin")
            self.note(True, "anyone may cache it", "public" in headers.get("Cache-Control", ""))
            await self.expect(
                304, "its tag", f"/v1/files/{file}.bin", headers={"If-None-Match": headers["ETag"]}
            )
        headers = await self.expect("not_found", "no such file", f"/v1/files/v9-manifest.{'0' * 64}")
        self.note(False, "a refusal may be cached", "public" in headers.get("Cache-Control", ""))

    async def revoke(self):
        maker = MAKERS[1]
        counted, unsent = [await self.train(await self.invited(maker)) for _ in range(2)]
        await self.phones.deliver(counted)
        key_id = formats.file_hash(self.key(maker).public_key().public_bytes_raw())[:16]
        await self.must("makers", "revoke", maker, key_id)
        for url in self.phones.urls:
            self.server = url
            await self.expect("bad_token", "revoked", LATEST, self.phones.token(maker, "p"))
        await asyncio.sleep(TICKET_LAG_S)
        for url in self.phones.urls:
            self.server = url
            paths = [f"/v1/updates/{upload['about']['digest']}" for upload in (counted, unsent)]
            await self.expect(200, "a revoked key's receipt", paths[0], counted["ticket"])
            await self.expect(
                "key_revoked", "its ticket", paths[1], unsent["ticket"], "PUT", data=unsent["data"]
            )
        self.note(1, "counted before the revocation", (await self.play_round(0))["round"]["phones"])

    @staticmethod
    def check(history, data, report):
        for event in history.ops["guard"]:
            report.seen["guards"] += report.require(event["got"] == event["due"], "guards", event)

    @staticmethod
    def corruptions():
        def believe_a_revoked_key(events, data):
            one(events, "guard", case="revoked")["got"] = 200

        yield "guards", believe_a_revoked_key
