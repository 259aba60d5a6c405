"""What a storage node's process keeps after it has copied a version from another."""

import psutil

from layerfold.local import LocalCluster
from layerfold.protocol.settings import RoundSettings
from layerfold.sim import shapes
from layerfold.storage.node import disk

LAYER_VALUES = 16 << 20


async def test_a_node_keeps_no_file_that_it_has_copied(tmp_path):
    async with LocalCluster(tmp_path, storage_nodes=4, aggregators=1, ledger="etcd") as cluster:
        nodes = [psutil.Process(node.pid) for node in cluster.storage]
        before = [node.memory_info().rss for node in nodes]
        await cluster.init(shapes.filled(shapes.of_sizes([LAYER_VALUES]), 0), RoundSettings())
        grown = [node.memory_info().rss - was for node, was in zip(nodes, before, strict=True)]
    assert disk.IDLE_BUFFERS * disk.CHUNK_BYTES < 3 * LAYER_VALUES
    assert max(grown) < 3 * LAYER_VALUES, "a node still holds the layer's four bytes a value"
