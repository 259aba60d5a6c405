"""An open bug of the Java example."""

import shutil

import pytest
from msgspec.structs import replace

from layerfold.protocol.recipe import RecipeSettings
from tests.trust.test_java import checkpoint, classes, java_phone, request_in, watched_link  # noqa: F401


@pytest.mark.skipif(not shutil.which("javac"), reason="needs a JDK, 17 or later")
@pytest.mark.parametrize(
    "failed_look_ups",
    [0, pytest.param(2, marks=pytest.mark.xfail(reason="it leaves its server after a failed look-up"))],
)
async def test_java_resumes_at_its_server_after_a_moment_offline(
    classes,  # noqa: F811
    start_cluster,
    tiny_settings,
    checkpoint,  # noqa: F811
    failed_look_ups,
):
    recipe = RecipeSettings(wire="float32", precision="float32")
    cluster = await start_cluster(replace(tiny_settings, goal=1, quorum=1, recipe=recipe), checkpoint)
    sent_bytes, cuts, elsewhere = 0, 0, []

    async def go_offline(data, _):
        nonlocal sent_bytes, cuts
        if (sent_bytes := sent_bytes + len(data)) > 200_000 and cuts <= failed_look_ups:
            cuts += 1
            return "cut"
        return None

    async def note(data, _):
        elsewhere.extend(filter(None, [request_in(data)]))

    async with (
        watched_link(cluster.urls[0], go_offline) as first,
        watched_link(cluster.urls[0], note) as second,
    ):
        done = await java_phone(classes, cluster, [first, second])
    assert done.returncode == 0 and cuts > failed_look_ups, done.stderr
    assert not elsewhere
