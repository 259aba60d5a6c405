"""Runs pods' commands as local processes, each with an address and mounts of its own, and a read-only root.

Only for a process that was started under `network.ENTER`.
"""

import asyncio
import base64
import itertools
import os
import shlex
import ssl
import subprocess
from pathlib import Path

import aiohttp

from layerfold.local.process import ProcessGroup
from layerfold.sim.chaos.network import Network, run


def files_of(volume, secrets):
    data = secrets[volume["secret"]["secretName"]]["data"]
    items = volume["secret"].get("items") or [{"key": key, "path": key} for key in data]
    return {item["path"]: base64.b64decode(data[item["key"]]) for item in items}


def shadow(parent, folder, *hidden):
    """So that names and mount points are added to a folder of ours."""
    real, ours = folder / f"real-{parent.name}", folder / parent.name
    real.mkdir(), ours.mkdir()
    for entry in parent.iterdir():
        if not entry.name.startswith(("hosts", "nsswitch", "layerfold", *hidden)):
            (ours / entry.name).symlink_to(real / entry.name)
    for name in "layerfold", "layerfold-holder":
        (ours / name).mkdir()
    run("mount", "--rbind", str(parent), str(real))
    run("mount", "--bind", str(ours), str(parent))


class Pods:
    def __init__(self, folder, pods, ca):
        """`pods` has a `spec`, its `namespace` and the `secrets` there, by host name."""
        self._network, self._folder, self._pods = Network(folder / "network"), folder, pods
        self._trust, self._numbers = ssl.create_default_context(cafile=ca), itertools.count()
        self._addresses, self._running = {}, {}
        for parent in Path("/etc"), Path("/var/lib"):
            shadow(parent, folder)
        (folder / "etc/nsswitch.conf").write_text("hosts: files\n")

    def _volume(self, volume, pod, home):
        claim = volume.get("persistentVolumeClaim")
        place = (
            self._folder / "disks" / pod["namespace"] / claim["claimName"] if claim else home / volume["name"]
        )
        (place / "lost+found" if claim else place).mkdir(parents=True, exist_ok=True)
        if "secret" in volume:  # With the links that a kubelet makes.
            (place / "..1").mkdir()
            (place / "..data").symlink_to("..1")
            for name, data in files_of(volume, pod["secrets"]).items():
                (place / "..1" / name).write_bytes(data)
                (place / "..1" / name).chmod(volume["secret"]["defaultMode"])
                (place / name).symlink_to(f"..data/{name}")
        return place

    def _command(self, host, instead=()):
        """For a new pod, which has a new address."""
        pod, spec = self._pods[host], self._pods[host]["spec"]
        (container,), home = spec["containers"], self._folder / f"pod-{next(self._numbers)}"
        self._addresses[host], enter = self._network.add_host(home.name)
        (draft := self._folder / "hosts").write_text(
            "".join(f"{at} {name}\n" for name, at in self._addresses.items())
        )
        draft.rename(self._folder / "etc/hosts")
        places = {volume["name"]: self._volume(volume, pod, home) for volume in spec["volumes"]}
        steps, env = [], [f"{one['name']}={one['value']}" for one in container.get("env", [])]
        for mount in container["volumeMounts"]:
            place, mode = str(places[mount["name"]]), "bind,ro" if mount.get("readOnly") else "bind"
            if mount["mountPath"] == "/tmp":  # The source may be there.
                env.append(f"TMPDIR={place}")
                mount = {"mountPath": place}
            steps.append(["mount", "-o", mode, place, mount["mountPath"]])
        start_in = container["workingDir"].replace("/tmp", str(places["tmp"]), 1)
        steps += [["mount", "-o", "remount,bind,ro", "/"], ["cd", start_in]]
        steps.append(["exec", "env", *env, *(instead or container["command"] + container["args"])])
        return [*enter, "unshare", "--mount", "sh", "-ec", "\n".join(map(shlex.join, steps))]

    def finish(self, host, *instead, given=b""):
        """Run a job to its end, or another command in its place, as `kubectl exec` does."""
        done = subprocess.run(self._command(host, instead), input=given, capture_output=True, timeout=180)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout.decode()

    def start(self, host):
        self._running[host] = ProcessGroup(self._command(host), os.environ, self._folder / f"{host}.log")

    async def stop(self, host):
        await self._running[host].stop(self._pods[host]["spec"]["terminationGracePeriodSeconds"])
        assert self._running[host].returncode == 0, host

    async def pass_probes(self, host):
        (container,) = self._pods[host]["spec"]["containers"]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        async with aiohttp.ClientSession() as session, asyncio.timeout(180):
            for kind in "startupProbe", "livenessProbe", "readinessProbe":
                probe = container[kind]["httpGet"]
                url = f"{probe['scheme']}://{host}:{ports[probe['port']]}{probe['path']}"
                while not await self._passes(session, url):
                    assert self._running[host].running, (self._folder / f"{host}.log").read_text()
                    await asyncio.sleep(0.1)

    async def _passes(self, session, url):
        try:
            async with session.get(url, ssl=self._trust) as answer:
                return answer.ok
        except aiohttp.ClientError:
            return False
