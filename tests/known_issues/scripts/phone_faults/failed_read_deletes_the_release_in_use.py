"""An app uses a release's files, which must stay until two other releases have been fetched. It asks for the
release again while the CDN is down, and one `open` of a sound file fails, since the app is out of descriptors
for a moment. `--control` has only the CDN down.

Needs `make phone` and strace.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Front() as cdn, Rig(folder, files_url=cdn.url + "/v1/files/") as rig:
        cdn.target = rig.urls[0]
        await rig.add()
        await rig.command("release", 0)
        phone = Phone(rig, patience_s=3)
        first = await phone.release()
        require(first.status == "ok", first)

        async def down(request, forward):
            return web.Response(status=503)

        cdn.hook = down
        fault = ["strace", "-f", "-o", os.devnull, "-P", first.files["frozen"], "-etrace=openat"]
        fault += ["-einject=openat:error=EMFILE:when=1"]
        again = await phone.release(prefix=() if CONTROL else fault)
        if gone := [name for name, path in first.files.items() if not Path(path).exists()]:
            raise Bug(
                f"the call ended as `{again.status}`, and deleted {gone} of the release that the app is using"
            )
        return f"the call ended as `{again.status}`, and all {len(first.files)} files stayed"


run(case)
