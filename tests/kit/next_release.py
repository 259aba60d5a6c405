"""`python -m tests.kit.next_release ROLE ...` is a server of the made-up next release."""

import sys
from pathlib import Path

from layerfold.cli import main
from layerfold.sim.chaos import next_release


async def restart(nodes, is_next=True):
    """All at once. They may not answer yet."""
    for node in nodes:
        await node.kill()
        node.command = [sys.executable, "-m", __name__ if is_next else "layerfold", node.command[-1]]
        node.env = {**node.env, "PYTHONPATH": str(Path(__file__).parents[2])}
    for node in nodes:
        await node.start(wait=False)


if __name__ == "__main__":
    with next_release.running():
        main()
