import tracemalloc

import pytest

from layerfold.storage.node.index import Catalogue
from tests.storage.versions import make_version


@pytest.mark.xfail(strict=True, reason="a storage node holds each kept version's entry in memory")
def test_a_nodes_memory_does_not_grow_with_the_versions_that_are_kept(tmp_path):
    catalogue = Catalogue(tmp_path / "catalogue")
    tracemalloc.start()
    try:
        for number in range(1000):
            entry, manifest, _ = make_version(number, None)
            catalogue.update({number: entry}, complete=False)
            catalogue.read(number, manifest)
            catalogue.changed.clear()
        held_bytes = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert held_bytes < 100_000
