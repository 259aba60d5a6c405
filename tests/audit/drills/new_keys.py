"""Uploads, and calls of the Python client, that begin before `keys replace` and end after it."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

from tests.audit.checker import check_updates
from tests.audit.cluster import LAYERFOLD
from tests.audit.drills.drill import MAKERS, Drill, one
from tests.audit.drills.readings import check_sums, read
from tests.audit.formats import is_signed
from tests.audit.keys import key_of_round, statement


class NewKeys(Drill):
    async def run(self):
        await self.init({"privacy": "off", "return_rate": 0.2})
        await self.must("keys", "endorse", "root.pem")
        await self.play_round()
        await self.must("release", 1)
        await self.upload_across()
        await self.call_across()
        await self.play_round()
        self.record.add("reading")
        self.record.add("last_version", version=await read(self, "at the end"))
        await self.phones.insist(self.phones.get_info)

    async def upload_across(self):
        await self.send(3)
        uploads = [await self.train(await self.invited()) for _ in range(6)]
        replacing = asyncio.ensure_future(self.must("keys", "replace", "root.pem"))

        def put(upload, delay_s):
            async def pause():
                await asyncio.shield(replacing)
                await asyncio.sleep(delay_s)

            return self.phones.put_slowly(upload, None, {len(upload["data"]) // 2: pause})

        await asyncio.gather(replacing, *(put(upload, index / 2) for index, upload in enumerate(uploads)))
        await self.play_round()

    async def call_across(self):
        phones, cluster = self.phones, self.cluster
        given = {"urls": phones.urls, "ca": str(cluster.ca), "root_key": phones.root_key}
        given["tokens"] = [phones.token(MAKERS[index % len(MAKERS)], f"spans-{index}") for index in range(20)]
        given["replace"] = [*LAYERFOLD, "keys", "replace", "root.pem", "--config", str(cluster.config)]
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", Path(__file__).with_name("spanning_phone.py")),
            cwd=cluster.folder,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        output, _ = await process.communicate(json.dumps(given).encode())
        self.record.add("spanned", outcomes=json.loads(output))

    @staticmethod
    def check(history, data, report):
        if not report.require(history.last, "progress", "the drill did not end"):
            return
        check_updates(history, report)
        check_sums(history.ops["read"][0], history, data, report)
        keyring = json.loads(history.answered("info")[-1]["reply"]["keyring"]["text"])
        for receipt in (event["reply"] for event in history.answered("update")):
            key = key_of_round(keyring, receipt["round"])
            report.require(
                is_signed(key, receipt["signature"], statement(receipt).encode()), "signed", receipt
            )
        for kind, when, outcome, count in history.ops["spanned"][0]["outcomes"]:
            report.require(outcome == "done", "spans_keys", count, "of", kind, f"({when}):", outcome)
            report.seen["calls around new keys"] += count

    @staticmethod
    def corruptions():
        def call_a_sound_manifest_forged(events, data):
            one(events, "spanned")["outcomes"][0][2] = "LayerfoldError"

        def sign_with_another_key(events, data):
            one(events, "update", status=200)["reply"]["signature"] = "0" * 128

        yield from (("spans_keys", call_a_sound_manifest_forged), ("signed", sign_with_another_key))
