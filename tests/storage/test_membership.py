import os

import pytest

from layerfold.errors import LayerfoldError
from layerfold.storage import membership
from tests.storage.rig import Node, Rig
from tests.storage.versions import History


def newcomer(rig, name):
    node = Node(rig, name)
    rig.nodes = [other for other in rig.nodes if other.name != name] + [node]
    node.start()
    return node


async def test_every_original_node_can_leave_and_nothing_is_lost(tmp_path):
    async with Rig(tmp_path, 1) as rig:
        history = History(rig)
        await history.publish()
        await history.commit(os.urandom(100_000))
        with pytest.raises(LayerfoldError, match="the only storage node"):
            await membership.retire(rig.cluster, "s0")
        for name in ("s1", "s2"):
            node = newcomer(rig, name)
            await node.says(f"layerfold nodes add {name} {node.url}")
            with pytest.raises(LayerfoldError, match=f"is called '{name}'"):
                await membership.add(rig.cluster, "typo", node.url)
            await membership.add(rig.cluster, name, node.url)
            assert node.blobs().keys() >= history.files[0]
            await rig.check_outlasts_any_minority(history.needed())
        first, second, _ = rig.nodes
        await first.says("its settings is out of date")

        await history.commit(os.urandom(100_000))
        fourth = newcomer(rig, "s3")
        await fourth.says("not in the cluster")
        await membership.replace(rig.cluster, "s0", "s3", fourth.url)
        await first.says("not in the cluster")
        first.wipe()
        rig.nodes.remove(first)
        await rig.check_outlasts_any_minority(history.needed())

        second.wipe()
        moved = newcomer(rig, "s1")
        await moved.says("not in the cluster")
        await membership.replace(rig.cluster, "s1", "s1", moved.url)

        put_back = fourth.copy_disk()
        fourth.wipe()
        await rig.start(fourth)
        put_back()  # It holds an identity that etcd has since removed.
        await rig.start(fourth)
        await rig.check_outlasts_any_minority(history.needed())
        assert (await rig.storage()).nodes == {node.name: node.url for node in rig.nodes}
        for node in rig.nodes:
            node.kill()
        await rig.start(*rig.nodes)
        await history.publish()
        assert all(node.blobs().keys() >= history.files[0] for node in rig.nodes)

        # From two to one, the node that leaves is needed for the vote that lets it go.
        for node in rig.nodes[:2]:
            await membership.retire(rig.cluster, node.name)
            await node.says("not in the cluster")
            node.kill()
        await history.publish()
