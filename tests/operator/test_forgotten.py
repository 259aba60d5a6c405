"""Which versions a rescued ledger takes up again."""

import pytest
from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.operator import forgotten
from layerfold.operator.restore import renumbered
from layerfold.protocol import records
from layerfold.protocol.weights import sign_manifest
from layerfold.storage import garbage
from layerfold.storage.interfaces import under
from tests.simulation.world import counted, simulate


class Disks(dict):
    async def markers(self):
        return {name for name in self if "-published." in name}

    async def found(self, opened, secrets, insists=True):
        manifests = {name for name in self if "-manifest." in name}
        return await forgotten.versions(self, manifests, opened, secrets, insists)

    async def get(self, name):
        if name not in self:
            raise Missing(name)
        return self[name]


async def three_rounds(world):
    """The round that was open before them, and every file that they made."""
    [server] = await world.start(servers=1, goal=1)
    opened, disks = world.history.round, Disks()
    for number in (1, 2, 3):
        await counted(server, world.update("a"))
        await world.published(number)
        disks.update(item for node in world.storage.nodes for item in node.disk.items())
        disks.update([garbage.marker(world.history.refs[number])])
    secrets = world.ledger.read(under(records.LIVE)).decoded(records.SECRETS, records.Secrets)
    return disks, opened, secrets, world.history.manifests


def test_gaps_and_thinned_versions_are_kept_and_another_history_is_not():
    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        del disks[garbage.marker(world.history.refs[1])[0]], disks[manifests[2].learning.name]
        previous = "v3-manifest.another"
        for number in (4, 5):
            ref, data = sign_manifest(replace(manifests[3], version=number, previous=previous), secrets)
            disks.update([garbage.marker(ref), (previous := ref.manifest, data)])
        found, skip_above = await disks.found(opened, secrets)
        assert skip_above == 5
        assert [(one.ref, one.has_weights, one.has_receipts, one.has_state) for one in found] == [
            (world.history.refs[2], False, True, False),
            (world.history.refs[3], True, True, True),
        ]

    simulate(main)


def test_training_goes_on_from_the_newest_that_is_whole_once_waiting_has_not_helped():
    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        del disks[manifests[3].layers[0].float32.name]
        with pytest.raises(Missing):
            await disks.found(opened, secrets)
        found, skip_above = await disks.found(opened, secrets, insists=False)
        assert skip_above == 3
        assert [(one.ref.version, one.has_state) for one in found] == [(1, False), (2, True)]
        # A ledger that has the round sealed can finish it, and loses no receipt.
        del disks[garbage.marker(world.history.refs[3])[0]]
        sealed = replace(opened, base=world.history.refs[2], phase="sealed")
        assert await disks.found(sealed, secrets, insists=False) == ([], None)
        assert await disks.found(replace(sealed, phase="open"), secrets, insists=False) == ([], 3)

    simulate(main)


@pytest.mark.parametrize("closed_twice", [None, 2, 3])
def test_versions_with_no_marker_yet_keep_their_numbers(closed_twice):
    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        for number in (2, 3):
            del disks[garbage.marker(world.history.refs[number])[0]]
        if closed_twice:
            ref, data = sign_manifest(replace(manifests[closed_twice], reverted_to=0), secrets)
            disks[ref.manifest] = data
        found, skip_above = await disks.found(opened, secrets)
        assert [one.ref for one in found[:2]] == [world.history.refs[1], world.history.refs[2]]
        if closed_twice == 3:  # Either may be the one that phones have, so neither is served as 3.
            assert (skip_above, found[2].has_weights, found[2].has_receipts) == (3, False, True)
        else:
            assert (skip_above, found[2].ref, found[2].has_weights) == (None, world.history.refs[3], True)

    simulate(main)


@pytest.mark.parametrize(("closed_twice", "is_marked"), [(False, False), (True, False), (False, True)])
def test_a_rescue_that_is_tried_again_does_not_take_up_its_own_new_number(closed_twice, is_marked):
    """Lost rounds are counted from the last version found, so they would cost no privacy budget."""

    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        if not is_marked:
            del disks[garbage.marker(world.history.refs[3])[0]]
        stray = {"reverted_to": 0} if closed_twice else {"version": 5, "previous": "lost"}
        ref, data = sign_manifest(replace(manifests[3], **stray), secrets)
        disks[ref.manifest] = data
        first, _ = await disks.found(opened, secrets)
        ref, data = sign_manifest(renumbered(first[-1].ref, manifests[3], manifests[3], 1000), secrets)
        disks.update([(ref.manifest, data), *[garbage.marker(ref)] * is_marked])
        again, skip_above = await disks.found(opened, secrets)
        assert [(one.ref, one.has_weights) for one in again] == [(one.ref, one.has_weights) for one in first]
        assert skip_above == 1000

    simulate(main)
