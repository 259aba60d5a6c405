import pytest
from msgspec.structs import replace

from tests.operator.test_scores import play


@pytest.mark.xfail(reason="a verdict is filed by number, and copied only with the weights")
@pytest.mark.parametrize("how", ["release as candidate", "revert first", "empty round"])
async def test_weights_that_were_found_worse_are_questioned_under_any_number(
    cli, start_cluster, tiny_settings, how
):
    cli.use(cluster := await start_cluster(replace(tiny_settings, goal=9)))
    await play(cluster)
    await cli.text("release", 0)
    if how == "revert first":
        number = (await cli.json("revert", 1, "--yes"))["version"]
    await cli.text("compare", *((0, "--against", 1) if how == "release as candidate" else (1,)))
    await play(cluster)
    if how != "revert first":
        number = (await cli.json("revert", 1, "--yes"))["version"]
    if how == "empty round":
        await cli.text("end-round")
        number += 1
    assert "pass --yes" in await cli.error("release", 1)
    assert "pass --yes" in await cli.error("release", number)
