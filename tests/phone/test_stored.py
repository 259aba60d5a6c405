"""The library goes on from the folder that an earlier release left, and trains from that release's kit."""

import pytest

from layerfold.protocol import names
from tests.kit.apps import App
from tests.kit.native import needs_library
from tests.kit.stored_clusters import OF_SEVERAL_MODELS, extract, opened, publish

pytestmark = needs_library


@pytest.mark.parametrize("archive", OF_SEVERAL_MODELS)
async def test_it_sends_its_saved_update_keeps_its_account_and_takes_the_old_kit(archive, tmp_path):
    extract(archive, tmp_path)
    (body,) = [path.read_bytes() for path in tmp_path.glob("native/**/body")]
    noised, private = (
        {"models": [{"model": name, "budget": 2}], "max_epsilon": 8, "are_optional": True}
        for name in ("noised", "private")
    )
    async with opened(tmp_path) as cluster:
        phone = await App.of(cluster, tmp_path, name="native")
        done = await phone.turn(**noised)
        assert done.status == "ok" and names.matches(done.receipt["digest"], body), done
        assert {one.opened for one in (await publish(cluster.operator_of("noised"), 2)).round.layers} == {13}
        assert (await phone.release(model="noised")).version == 1

        await publish(cluster.operator_of("private"), 2)
        await cluster.operator_of("private").resume()
        (phone.folder / "notes").unlink()  # They have a date for its next check-in.
        assert "own count" in (await phone.turn(**private)).message
        done = await (await phone.another("fresh")).turn(**private)
        assert done.status == "ok" and len(done.receipt["layers"]) == 2, done
