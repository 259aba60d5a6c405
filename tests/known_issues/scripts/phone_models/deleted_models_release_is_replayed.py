"""A phone has the release of `de`. That model is deleted, and the phone gets the release of a new `de`. A
front end then gives the old answer again. The phone must not go back to the deleted model. `--control`
replays nothing.

Needs `make phone`.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target, answers, replays = rig.urls[0], [], False

        async def hook(request, forward):
            if request.path != "/v1/release":
                return await forward()
            answers.append(await forward())
            return (
                web.Response(body=answers[0].body, content_type="application/json")
                if replays
                else answers[-1]
            )

        await rig.add()
        front.hook, phone, models = hook, Phone(rig, urls=[front.url], model="de", patience_s=20), []
        for step in range(3):
            if step == 1:
                await rig.command("models", "delete", "de", "--yes")
            if step < 2:
                await rig.add("de", seed=step + 1)
                await rig.command("release", 0, "--name", "de")
            replays = step == 2 and not CONTROL
            done = await phone.release()
            models.append(
                done.status == "ok" and json.loads(Path(done.files["manifest"]).read_text())["model"]
            )
        require(models[0], "no first release")
        if models[1] and models[2] == models[0]:
            raise Bug(f"the phone's releases were of {models}, each `ok`")
        return f"the phone's releases were of {models}"


run(case)
