"""Which versions a rescued ledger takes up again."""

import pytest
from msgspec.structs import replace

from layerfold.errors import Missing
from layerfold.operator import forgotten, rescue
from layerfold.operator.restore import renumbered
from layerfold.protocol import records
from layerfold.protocol.scores import Comparison
from layerfold.protocol.weights import decode_manifest, sign_manifest
from layerfold.storage import garbage
from layerfold.storage.interfaces import under
from tests.simulation.world import counted, simulate


class Ordered(set):
    """A set whose order is given. Another's would depend on the process's hash seed."""

    def __init__(self, names):
        super().__init__(names)
        self._names = names

    def __iter__(self):
        return iter(self._names)

    def __and__(self, other):
        return Ordered([name for name in self if name in other])


class Disks(dict):
    is_backward = False

    async def markers(self):
        return {name for name in self if "-published." in name}

    async def declarations(self):
        return set()

    async def manifests(self):
        """In the other order each time, as a second process may have them."""
        self.is_backward = not self.is_backward
        return Ordered(sorted((name for name in self if "-manifest." in name), reverse=self.is_backward))

    async def receipts(self, version):
        return {name for name in self if name.startswith(f"v{version}-receipts.")}

    async def whole(self, blobs):
        return self.keys() & blobs

    async def found(self, opened, secrets, listed=()):
        """The versions after the ledger's last, and all that was found."""
        entries = {
            ref.version: records.VersionEntry(ref=ref, published_at=0) for ref in (*listed, opened.base)
        }
        found = await forgotten.versions(self, entries, opened, secrets)
        return [one for number, one in found.entries.items() if number > opened.base.version], found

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
        later, found = await disks.found(opened, secrets)
        assert (found.highest, found.start.ref) == (5, world.history.refs[3])
        assert [(one.ref, one.has_weights, one.has_receipts, one.has_state) for one in later] == [
            (world.history.refs[2], False, True, False),
            (world.history.refs[3], True, True, True),
        ]

    simulate(main)


@pytest.mark.parametrize("ledger_has", [0, 3])
def test_training_goes_on_from_the_newest_that_is_whole_whatever_the_ledger_lists(ledger_has):
    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        refs = world.history.refs
        del disks[manifests[3].layers[0].float32.name], disks[manifests[1].learning.name]
        listed = [refs[number] for number in range(ledger_has)]
        _, found = await disks.found(replace(opened, base=refs[ledger_has]), secrets, listed)
        assert found.start == (refs[2], manifests[2], manifests[3])
        assert [one.has_weights for one in found.entries.values()] == [True, False, True, False]
        assert all(one.has_receipts for one in found.entries.values()) and found.entries[2].has_state

    simulate(main)


def test_with_no_whole_version_nothing_is_given_up():
    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        del disks[manifests[0].layers[2].float32.name]  # which every version shares
        _, found = await disks.found(opened, secrets)
        assert not found.is_whole and found.start.known == manifests[3]
        assert [one.has_weights for one in found.entries.values()] == [True] * 4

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
        later, found = await disks.found(opened, secrets)
        assert [one.ref for one in later[:2]] == [world.history.refs[1], world.history.refs[2]]
        assert found.highest == found.start.ref.version == 3
        if closed_twice == 3:  # Either may be the one that phones have, so neither is served as 3.
            assert (later[2].has_weights, later[2].has_receipts) == (False, True)
        else:
            assert (later[2].ref, later[2].has_weights) == (world.history.refs[3], True)

    simulate(main)


@pytest.mark.parametrize(("closed_twice", "markers"), [(False, 0), (True, 0), (False, 1), (False, 2)])
def test_a_rescue_that_is_tried_again_does_not_take_up_its_own_new_number(closed_twice, markers):
    """Lost rounds are counted from the last version found, so they would cost no privacy budget."""

    async def main(world):
        disks, opened, secrets, manifests = await three_rounds(world)
        is_marked = markers == 2  # The first marker is version 3's, and the second the rescue's own.
        if not markers:
            del disks[garbage.marker(world.history.refs[3])[0]]
        stray = {"reverted_to": 0} if closed_twice else {"version": 5, "previous": "lost"}
        ref, data = sign_manifest(replace(manifests[3], **stray), secrets)
        disks[ref.manifest] = data
        first, before = await disks.found(opened, secrets)
        ref, data = sign_manifest(renumbered(first[-1].ref, manifests[3], manifests[3], 1000), secrets)
        disks.update([(ref.manifest, data), *[garbage.marker(ref)] * is_marked])
        again, found = await disks.found(opened, secrets)
        due = [(one.ref, one.has_weights) for one in first] + [(ref, True)] * is_marked
        assert ([(one.ref, one.has_weights) for one in again], found.highest) == (due, 1000)
        # With a marker the first try had ended. Its number counts, so the operator must say what was spent.
        assert found.start.known == (decode_manifest(data) if is_marked else before.start.known)
        assert rescue._loss(opened, world.config, found.start.known, ref).is_repeated == is_marked

    simulate(main)


def test_a_rescue_recalls_the_comparisons_that_the_ledger_forgot():
    async def main(world):
        [server] = await world.start(servers=1, goal=1)
        opened, refs = world.history.round, world.history.refs
        await counted(server, world.update("a"))
        await world.published(1)
        world.configure(comparison=(asked := Comparison(2, refs[1], refs[0], 60, "average")))
        await counted(server, world.update("a"))
        await world.published(2)
        disks = Disks(item for node in world.storage.nodes for item in node.disk.items())
        _, found = await disks.found(opened, world.ledger.get(records.SECRETS, records.Secrets))
        assert found.entries[1].comparisons == (asked,)

    simulate(main)
