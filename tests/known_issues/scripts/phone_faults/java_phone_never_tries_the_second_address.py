"""A name has two addresses, and the first drops packets. The Java transport never reaches the second.

Needs a JDK, libokhttp-java and `make phone`. About 2 minutes. --control: the sound address comes first.
"""

import socket
import time

from tests.known_issues.rigs import contracts as rig


async def case(folder):
    async with rig.java_app_in(folder, tls=True) as (cluster, app):
        port = int(cluster.urls[0].rpartition(":")[2])
        with (
            socket.create_server(("127.0.0.9", port), backlog=0) as dark,
            socket.create_connection(dark.getsockname()),
        ):
            order = ["127.0.0.9", "127.0.0.1"][:: -1 if rig.CONTROL else 1]  # A full backlog drops each SYN.
            (folder / "hosts").write_text("".join(f"{address} localhost\n" for address in order))
            app.java_flags, began = [f"-Djdk.net.hosts.file={folder}/hosts"], time.monotonic()
            done = await app.turn(urls=[f"https://localhost:{port}"])
        took = f"{done.status} after {time.monotonic() - began:.0f} s"
        if done.status != "ok":
            raise rig.Bug(f"{took}: {done.message}")
        return took


rig.run(case)
