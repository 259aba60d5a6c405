"""A phone is killed before its upload. A bad block then makes reads of its saved update fail with EIO. It
must give that update up, and take part in later rounds. `--control` overwrites the update's bytes instead.
The bad block goes with the file: a new file under that name can be read.

Needs `make phone`, the `kit` extra and strace.
"""

from tests.known_issues.rigs.clients import *


async def case(folder):
    async with Rig(folder) as rig, Front() as front:
        front.target = rig.urls[0]
        await rig.add()
        await rig.kit()
        phone = Phone(rig)
        require((await phone.killed_at(front, is_upload)).status == "killed", "no kill")
        body = phone.folder / "body"
        os.link(body, bad := folder / "bad-block")
        if CONTROL:
            bad.write_bytes(bytes(bad.stat().st_size))
        reads = "read,pread64,readv,preadv"
        fault = [
            "strace",
            "-f",
            "-o",
            os.devnull,
            "-P",
            body,
            f"-etrace={reads}",
            f"-einject={reads}:error=EIO",
        ]
        statuses, asked = [], len(front.log)
        for _ in range(6):
            await rig.round()
            is_bad = not CONTROL and body.exists() and body.samefile(bad)
            statuses.append((await phone.turn(urls=[front.url], prefix=fault if is_bad else ())).status)
            if statuses[-1] == "ok":
                return f"the phone took part again: {statuses}"
        raise Bug(
            f"in 6 later rounds the turns were {statuses}, and the phone made {len(front.log) - asked} requests"
        )


run(case)
