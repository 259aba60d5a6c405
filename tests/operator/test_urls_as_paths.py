"""A URL where a path belongs is refused, and never becomes a folder."""

import pytest

from layerfold.client import Client
from layerfold.errors import LayerfoldError
from layerfold.support import paths


@pytest.mark.parametrize(
    "line",
    [
        "backup URL",
        "restore URL --check",
        "export URL",
        "export out --disk here --disk URL",
        "keys generate URL",
        "keys endorse URL",
        "makers add acme URL",
        "status --config URL",
        "up --directory URL",
        "receipts 1 --maker acme --proof URL",
        "certs URL --storage a --aggregator b",
        "certs out --storage a --aggregator b --data-dir URL",
        "storage --name a --node a=http://127.0.0.1:1 --data-dir URL",
        "aggregator --storage http://127.0.0.1:1 --set scratch_dir=URL",
        "aggregator --storage http://127.0.0.1:1 --set seal_key=URL",
    ],
)
async def test_in_a_command(cli, tmp_path, line):
    assert "not a URL: s3://bucket/lf" in await cli.error(*line.replace("URL", "s3://bucket/lf").split())
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("command", "name"),
    [
        *(("storage", name) for name in ("data_dir", "cluster_tls.cert", "cluster_tls.ca")),
        *(("aggregator", name) for name in ("scratch_dir", "seal_key", "tls.key")),
        *(("status", name) for name in ("operator_key", "token_file", "maker_keys", "ca")),
    ],
)
async def test_in_a_settings_file(cli, tmp_path, command, name):
    (tmp_path / "settings.toml").write_text(f'{name} = "gs://bucket/lf"')
    assert f"{name} must be a path" in await cli.error(command, "--config", "settings.toml")


async def test_as_a_phones_cache():
    with pytest.raises(LayerfoldError, match="cache_dir must be a path"):
        Client(["http://127.0.0.1:1"], "token", cache_dir="content://app/cache")


@pytest.mark.parametrize("text", ["file:///srv", "S3://", "cache::s3://b", "nas:/srv", "me@nas:backups"])
def test_other_spellings(text):
    with pytest.raises(LayerfoldError, match="not a URL"):
        paths.refuse_url(text, "it")


async def test_a_colon_in_a_local_name_is_no_url(cli, tmp_path):
    for name in ("2027-01-08T12:00/key", tmp_path / "s3:/key"):
        await cli.text("keys", "generate", name)
        assert (tmp_path / name).exists()
