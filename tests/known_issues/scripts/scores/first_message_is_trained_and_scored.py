"""A text that is scored must never be trained on, in any round. The script finds a short message that the
library scores. A turn then has only that message, and a later one has one more. `--control` gives it both
from the start.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target, scores = rig.urls[0], []
        await rig.add(None, "goal=200")
        await rig.kit()

        async def note(request, forward):
            if is_upload(request):
                body = await request.read()
                header = json.loads(body[8 : 8 + int.from_bytes(body[:8], "little")])
                scores.append(header["__metadata__"].get("score", "-")[0] != "-")
            return await forward()

        async def is_scored(phone, texts):
            done = await phone.turn(urls=[front.url], texts=texts)
            return done.status == "ok" and scores[-1]

        front.hook, other = note, {"name": "another", "tokens": [5, 6, 7, 8, 1]}
        for n in range(100):
            message = {"name": f"message-{n}", "tokens": [20, 21, 22, 23, 24, 25, 1]}
            if await is_scored(Phone(rig, f"search-{n}"), [message, other]):
                break
        require(0 < n < 99, "no such message was found")
        phone = Phone(rig)
        first = await phone.turn(urls=[front.url], texts=[message, other][: 2 if CONTROL else 1])
        was_trained = (
            first.status == "ok" and not scores[-1] and any(each["norm"] for each in first.receipt["layers"])
        )
        if await is_scored(Phone(rig, "later"), [message, other]) and was_trained:
            raise Bug(
                f"`{message['name']}` was trained on while it was the only text, and scored once there were two"
            )
        return "the message that is scored was not trained on"


run(case)
