import pytest
import tomli_w

from tests.trust.test_certs import certs, toml


@pytest.mark.xfail(reason="a value that was taken out looks like one that is new")
def test_a_peer_address_that_was_taken_out_stays_out(tmp_path):
    certs(tmp_path, storage=["s1"], aggregators=["a1"])
    path = tmp_path / "hosts/a1/aggregator.toml"
    edited = {key: value for key, value in toml(path).items() if key != "peer_address"}
    path.write_text(tomli_w.dumps(edited))
    certs(tmp_path)
    assert toml(path) == edited
