import pytest


@pytest.mark.xfail(reason="an idle aggregator's beat is taken to vouch for the nodes")
async def test_dead_storage_nodes_are_not_said_to_be_reached_by_others(start_cluster):
    cluster = await start_cluster(storage_nodes=3, ledger_nodes=3, aggregators=2, aggregator_settings={})
    await cluster.ready()
    for node in cluster.storage[:2]:
        await node.kill()
    status = await cluster.status()
    assert not [one for one in status.warnings if "though others can" in one]
    assert status.stalled
