"""`lf_drop_releases_before` must not delete the files of the version that the app says it uses.

The operator releases version 1 again in 8 bits. The app fetches it, does not get to load it, and later names
the version that it still uses. `--control` releases version 2 instead.
"""

from pathlib import Path

from tests.known_issues.rigs.clients import CONTROL, Bug, Phone, Rig, require, run


async def case(folder):
    async with Rig(folder) as rig:
        await rig.add()
        await rig.round()
        await rig.round()
        await rig.command("release", "1")
        used = await (phone := Phone(rig)).release()
        await rig.command("release", "2" if CONTROL else "1", "--precision", "int8", "--yes")
        require((await phone.release()).status == "ok", "the second release was not fetched")
        await phone.call("drop", version=used.version)
        if gone := [role for role, path in used.files.items() if not Path(path).exists()]:
            raise Bug(f"files of the version in use are gone: {gone}")
        return "the files in use are kept"


run(case)
