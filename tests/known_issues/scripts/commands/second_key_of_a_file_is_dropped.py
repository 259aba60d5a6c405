"""`makers add` is given a file with two public keys. It must trust both, or refuse.

With `--control` each key is added from its own file.
"""

from tests.known_issues.rigs.shipping import CONTROL, Bug, Refusal, Rig, require, run

from layerfold.trust.keys import load_key


async def case(folder):
    async with Rig(folder) as rig:
        await rig.load()
        for name in ("one", "two"):
            await rig.cli("keys", "generate", folder / name)
        (folder / "both.pub").write_text((folder / "one.pub").read_text() + (folder / "two.pub").read_text())
        for name in ("one", "two") if CONTROL else ("both",):
            if (done := await rig.cli("makers", "add", "bolt", folder / f"{name}.pub", check=False)).status:
                require(not CONTROL, done.err)
                return f"it was refused: {done.err}"
        for name in ("one", "two"):
            async with rig.client("bolt", load_key(folder / name)) as client:
                try:
                    await client.latest()
                except Refusal as refusal:
                    raise Bug(
                        f"`makers add` succeeded without a word, and a phone of key {name} gets: {refusal}"
                    ) from None
    return "phones of both keys are served"


run(case)
