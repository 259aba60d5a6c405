from layerfold.aggregator.http import download
from layerfold.protocol import names


def test_an_empty_file_is_given_whole_to_a_cdn_that_asks_in_ranges():
    found = download._answer(names.version_file(0, "asset", b"").name, [], {b"range": b"bytes=0-1048575"})
    assert (found.status, found.size_bytes) == (200, 0)
