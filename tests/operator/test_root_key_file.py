"""A root key needs a place for its notes."""

import os
from pathlib import Path

import pytest

from layerfold.trust import keys


@pytest.mark.parametrize("command", [["endorse"], ["replace"], ["replace-all", "."]], ids=" ".join)
async def test_a_root_key_that_is_no_regular_file_is_refused(cli, start_cluster, command):
    cli.use(await start_cluster())
    keys.create_key(root := Path("root.key"))
    os.mkfifo("pipe")
    reading, writing = os.pipe()
    os.write(writing, root.read_bytes()), os.close(writing)
    with root.open() as redirected, open(reading):
        for path in f"/dev/fd/{reading}", f"/dev/fd/{redirected.fileno()}", "pipe", ".":
            assert "must be a regular file" in await cli.error("keys", *command, path)
    Path("link").symlink_to(root)
    assert "Published keyring" in await cli.text("keys", "endorse", "link")
