"""A maker sets up its holder from the folder that `certs` wrote, and the files that the others sent."""

from pathlib import Path

import pytest

from layerfold.errors import LayerfoldError
from layerfold.holder.core import Trust
from layerfold.holder.settings import HolderSettings
from layerfold.operator import deployment
from layerfold.protocol.tokens import public_hex
from layerfold.support import config
from layerfold.trust import keys
from layerfold.trust.hosts import Hosts

pytestmark = pytest.mark.usefixtures("only_loopback")


@pytest.fixture
def folder(tmp_path):
    holders = dict.fromkeys(("127.0.0.3", "127.0.0.4", "holder.example"), 7500)
    cluster = {"storage": {"127.0.0.1": 7400}, "aggregators": {"127.0.0.2": 8443}}
    deployment.write(tmp_path, Hosts(**cluster, holders=holders, data_dir=str(tmp_path / "data")))
    return tmp_path / "holders/127.0.0.3"


def generate(path):
    key = keys.create_key(path)
    Path(f"{path}.pub").write_bytes(keys.public_pem(key))
    return public_hex(key)


def trusted(folder, makers):
    own = f'name = "acme"\nholders = {{ acme = ["identity.key.pub"] }}\nmakers = {{ {makers} }}\n'
    (path := folder / "edited.toml").write_text(own + (folder / "holder.toml").read_text())
    return Trust.load(config.load(HolderSettings, path, {}), folder)


def test_a_pin_is_the_file_that_a_maker_was_sent_or_its_hex(folder):
    own, acme, bolt = (generate(folder / name) for name in ("identity.key", "acme.pem", "bolt.pem"))
    trust = trusted(folder, f'acme = ["acme.pem.pub"], bolt = ["{bolt.upper()}"]')
    assert trust.settings.holders == {"acme": (own,)}
    assert {name: [*its.values()] for name, its in trust.makers.items()} == {"acme": [acme], "bolt": [bolt]}
    with pytest.raises(LayerfoldError, match="two of the makers have the same key"):
        trusted(folder, f'acme = ["acme.pem.pub"], bolt = ["{acme}"]')
    for wrong in bolt[:16], "bolt.pem", "":
        with pytest.raises(LayerfoldError, match=r"makers\.bolt: .* is neither 64 hex digits nor"):
            trusted(folder, f'bolt = ["{wrong}"]')


def test_a_line_at_the_end_of_the_file_is_told_where_it_belongs(folder):
    with (folder / "holder.toml").open("a") as file:
        file.write('name = "acme"\n')
    with pytest.raises(LayerfoldError, match=r"Did you mean name\? In a file, it goes above the first"):
        config.load(HolderSettings, folder / "holder.toml", {})


def test_holders_for_practice_keep_their_data_apart_under_the_data_dir(folder, tmp_path):
    one, other, real = (
        Path(config.read_toml(place / "holder.toml")["data_dir"]) for place in sorted(folder.parent.iterdir())
    )
    assert one != other and one.parent == other.parent == tmp_path / "data"
    assert real == Path("/var/lib/layerfold-holder")


@pytest.mark.parametrize("where", ["name", "holders", "makers"])
def test_a_bad_seat_name_is_shown_with_the_rule_in_words(where):
    values = {"name": "acme", "data_dir": "d", "identity_keys": ["k"], "holders": {}, "makers": {}}
    values[where] = "Acme Corp" if where == "name" else {"bolt": ["k"], "Acme Corp": ["k"]}
    with pytest.raises(
        LayerfoldError, match=rf"a name of 1 to 64 ASCII .*{where}`, got 'Acme Corp'$"
    ) as raised:
        config.convert(values, HolderSettings, "holder.toml")
    assert "regex" not in str(raised.value)
