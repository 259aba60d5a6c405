"""After the upgrade, `release --precision int8` ships in float32 every layer that has not been trained since.

Needs etcd and the repository's history. Private rounds train only the top layers, so that never ends. No
command says so, and `export --precision int8` takes a version that has no 8-bit file at all. `--control`
begins the cluster with 0.5.0.
"""

from tests.known_issues.rigs.operator import CONTROL, Bug, run


async def case(rig):
    rig.use(None if CONTROL else "0.4.0")
    await rig.lay_out(1, 1)
    await rig.start()
    await rig.init("privacy.epsilon=8", "privacy.layers=1")
    await rig.stop()
    rig.use()
    await rig.start()
    await rig.ready()
    await rig.round()
    await rig.cli("release", 1, "--precision", "int8")
    await rig.cli("export", "exported", "--version", 0, "--precision", "int8", check=False)
    layers = (await rig.manifest((await rig.get("/v1/release"))["target"]["manifest"]))["layers"]
    sizes = [
        sum(one.get(kind, one["float32"])["size_bytes"] for one in layers) for kind in ("int8", "float32")
    ]
    words = f"the release in 8 bits has {sizes[0] / sizes[1]:.0%} of the bytes of float32"
    if sizes[0] > sizes[1] / 3:
        raise Bug(words)
    return words


run(case)
