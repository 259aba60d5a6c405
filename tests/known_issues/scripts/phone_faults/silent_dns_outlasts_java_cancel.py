"""The phone's three name servers are silent. The app cancels a call of the Java binding that is looking up
the server. The call must end within the library's 10 s. `--control` gives an address, at which the server is
silent instead.

Needs `make phone`, a JDK, libokhttp-java, `ip`, and `unshare -mn` for a network and a resolv.conf of its own.
"""

from tests.known_issues.rigs.clients import *

if not os.environ.get("HAS_OWN_NETWORK"):
    if not shutil.which("unshare") or subprocess.run(["unshare", "-mn", "true"]).returncode:
        sys.exit(print("NO SETUP: needs `unshare -mn`") or 2)
    os.execvpe(
        "unshare", ["unshare", "-mn", sys.executable, *sys.argv], os.environ | {"HAS_OWN_NETWORK": "1"}
    )


async def case(folder):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    hosts, asked = [f"127.0.0.{n}" for n in (1, 2, 3)], asyncio.Event()
    (folder / "resolv.conf").write_text("".join(f"nameserver {host}\n" for host in hosts))
    subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)

    class Silent(asyncio.DatagramProtocol):
        def datagram_received(self, data, _):
            if b"example" in data:
                asked.set()

    async def silent(request, forward):
        asked.set()
        await asyncio.sleep(600)

    async with Rig(folder) as rig, Front() as front:
        await rig.add()
        front.hook, phone = (
            silent,
            Phone(rig, java=True, urls=[front.url if CONTROL else "http://fold.example"]),
        )
        for host in hosts:
            await asyncio.get_running_loop().create_datagram_endpoint(Silent, (host, 53))
        call = asyncio.create_task(phone.release())
        await asyncio.wait_for(asked.wait(), 60)
        began = time.monotonic()
        phone.process.terminate()  # App.java calls cancel().
        done, took_s = await call, time.monotonic() - began
        told = f"the call ended as `{done.status}` {took_s:.0f} s after cancel()"
        if took_s > 12:
            raise Bug(told)
        return told


run(case)
