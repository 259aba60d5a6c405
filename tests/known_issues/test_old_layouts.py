"""A limit of verdicts on the models that release 0.6.0 loaded. It shows once one has been deleted."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from layerfold.protocol.weights import identities


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their frozen files list no hashes of tensors")
async def test_two_old_layouts_of_one_checkpoint_share_an_identity(cli, start_cluster):
    cli.use(cluster := await start_cluster())
    await cli.text("export", "out", "--version=0")
    found = []
    for name, frozen in ("one", "blocks.3"), ("other", "embedding"):
        await cli.text("init", "out", f"--name={name}", "--layers=blocks.{n}", f"--freeze={frozen}")
        new = await cluster.operator_of(name).manifest(0)
        found.append(
            set(identities(replace(new, frozen=replace(new.frozen, tensors=UNSET), exported_as=UNSET)))
        )
    assert found[0] & found[1]
