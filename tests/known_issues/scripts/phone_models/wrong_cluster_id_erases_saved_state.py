"""A phone has seen release 2, and is killed before an upload. One call is then made with a wrong cluster id,
and is `unsound`. With the right id again, the saved update must be sent, and an old answer with release 1
must be refused. `--control` gives that one call a wrong root key instead.

Needs `make phone` and the `kit` extra.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target, answers = rig.urls[0], []
        await rig.add()
        await rig.kit()
        phone = Phone(rig, patience_s=20)

        async def first_answer(request, forward):
            if request.path != "/v1/release":
                return await forward()
            answers.append((await forward()).body)
            return web.Response(body=answers[0], content_type="application/json")

        await rig.operator.release(0)
        front.hook = first_answer
        await phone.release(urls=[front.url])
        await rig.operator.release(await rig.round())
        require((await phone.release()).release == 2, "no second release")
        require((await phone.killed_at(front, is_upload)).status == "killed", "no kill")
        saved = front.log[-1][1].rpartition("/")[2]
        await phone.turn(**{"root_key": "ab" * 32} if CONTROL else {"cluster": "ab" * 8})
        front.hook = first_answer
        old = await phone.release(urls=[front.url])
        done = await phone.turn()
        is_kept = done.status == "ok" and done.receipt["digest"] == saved
        told = f"the saved update was {'sent' if is_kept else 'deleted'}, and release 1 after release 2 was `{old.status}`"
        if not is_kept or old.status == "ok":
            raise Bug(told)
        return told


run(case)
