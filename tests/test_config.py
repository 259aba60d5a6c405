"""Settings as people type them."""

import pytest

from layerfold.cli._operator import round_settings
from layerfold.cli.receipts import _read_receipts
from layerfold.errors import LayerfoldError
from layerfold.operator import deployment
from layerfold.protocol.settings import RoundSettings
from layerfold.support import config


def typed(pair):
    return config.convert(config.assignments([pair]), RoundSettings, "--set")


@pytest.mark.parametrize(
    ("pair", "advice"),
    [
        ("goal=5.000", "goal: 5.000 is ambiguous: write 5000 or 5$"),
        ("goal=5,000", "write 5000 or 5$"),
        ("goal=1.000.000", "write 1000000$"),
        ("deadline_s= 3.600", "write 3600 or 3.6$"),
        ("learning.rate=1.125", "learning.rate: 1.125 is ambiguous: write 1125 or 1.1250$"),
        ("qourum=2", "Did you mean quorum"),
        ("learning.rte=2", "Did you mean learning.rate"),
        ("recipe.rte=2", "Did you mean recipe.rate"),
        ("Goal=2", "Did you mean goal"),
        ("optimizer=adam", "Did you mean learning.optimiser"),
        ("xyzzy=1", "`xyzzy`$"),
    ],
)
def test_a_doubtful_setting_is_refused_with_advice(pair, advice):
    with pytest.raises(LayerfoldError, match=advice):
        typed(pair)


@pytest.mark.parametrize("text", ["0.500", "1.1250", "1000.000", "1.5", "3600", "1e3"])
def test_a_plain_number_is_taken(text):
    assert typed(f"deadline_s={text}").deadline_s == float(text)


def test_a_file_may_hold_what_a_program_writes_but_no_round_thousands(tmp_path):
    (path := tmp_path / "settings.toml").write_text("deadline_s = 1.125")
    assert config.load(RoundSettings, path, {}).deadline_s == 1.125
    for line in ("goal = 5.000", 'goal = "5.000"', "deadline_s = 3.600"):
        path.write_text(line)
        with pytest.raises(LayerfoldError, match=r"settings.toml.* is ambiguous"):
            config.load(RoundSettings, path, {})


def test_a_line_that_is_not_toml_is_shown_with_its_hidden_characters(tmp_path):
    (tmp_path / "round.toml").write_text("quorum = 2\r\ngoal =\xa05\r\n", "utf-8")
    with pytest.raises(LayerfoldError, match=r"line 2.*'goal =\\xa05'"):
        config.read_toml(tmp_path / "round.toml")


@pytest.mark.parametrize("text", ["", "\ufeff\r\n"])
def test_a_file_that_a_failed_export_left_empty_is_not_taken_for_the_defaults(tmp_path, text):
    (path := tmp_path / deployment.HOSTS_FILE).write_text(text, encoding="utf-8")
    readers = lambda: round_settings(path, []), lambda: deployment.read_hosts(tmp_path)
    for read in (*readers, lambda: _read_receipts(path)):
        with pytest.raises(LayerfoldError, match=r"no settings in it|is empty"):
            read()


def test_an_empty_path_is_not_taken_for_the_settings_folder(tmp_path):
    (tmp_path / deployment.HOSTS_FILE).write_text('data_dir = ""')
    with pytest.raises(LayerfoldError, match="data_dir is empty"):
        deployment.read_hosts(tmp_path)
