"""Whole bodies lie unread on a server, for over a second, as their round begins to close.

Under load that is rare, so a close that ignored such bodies would pass.
"""

import asyncio

from tests.audit.closes import check_arrivals, record_closes
from tests.audit.drills.drill import Drill

ROUNDS, HOGS, WAITING, APART_S = 6, 8, 3, 0.2
# `arrived` needs a second, and a body waits two for memory.
CLOSE_AFTER_S = 1.1


class Arrivals(Drill):
    async def run(self):
        settings = {"goal": 1, "quorum": 1, "quorum_wait_s": 0, "return_rate": 0.01, "max_maker_share": 1}
        await self.init(settings | {"privacy": "off"})
        for _ in range(ROUNDS):
            await self.close_over_waiting_bodies()
        record_closes(self.cluster, self.record)

    async def close_over_waiting_bodies(self):
        """Uploads that stop a byte short hold all the memory."""
        phones, [server], is_over = self.phones, self.phones.urls, asyncio.Event()

        async def trained(count, layers):
            return [await phones.train(await self.invited(), layers=layers) for _ in range(count)]

        hogs, waiting = await trained(HOGS, [2, 3, 5]), await trained(WAITING, [1, 2, 3, 5])
        [last] = await trained(1, [0])
        async with asyncio.TaskGroup() as group:
            for hog in hogs:
                group.create_task(phones.put_slowly(hog, server, {len(hog["data"]) - 1: is_over.wait}))
            for upload in waiting:
                await asyncio.sleep(APART_S)
                group.create_task(phones.put_slowly(upload, server, {}))
            await asyncio.sleep(CLOSE_AFTER_S)
            await phones.deliver(last)
            await self.published(last["about"]["round"])
            is_over.set()

    @staticmethod
    def check(history, data, report):
        check_arrivals(history, report)
        report.require(report.seen["bodies waiting at a close"], "progress", "no body waited at a close")

    @staticmethod
    def corruptions():
        def refuse_the_bodies(events, data):
            for event in events:
                if event["op"] == "whole":
                    event["answer"] |= {"Layerfold-Reason": "stale", "phone": "punctual"}

        return [("arrived", refuse_the_bodies)]
