"""What a server sees of the library's private or masked turn, for texts that fail in every way."""

import json

import pytest

from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.privacy import BudgetSettings
from tests.client.observer import observing, uploads
from tests.kit import apps
from tests.kit.apps import failing_from, report_of
from tests.kit.native import needs_library
from tests.trust.callers import model_of

pytestmark = needs_library
BUDGET = BudgetSettings(epsilon=8, rounds=12, layers=4)
SOUND, SECRET, FOREIGN = ([[1, 2, 3, token, 5, 6]] for token in (4, 100, apps.SHAPE.words))


def texts(*each):
    return {"texts": [{"name": f"text-{number}", "tokens": tokens} for number, tokens in enumerate(each)]}


def batches(to_train, to_score=(), **more):
    return {"texts": [], "batches": to_train, "held_out": to_score, **more}


CAN_TRAIN = {
    "usual": {},
    "no held-out text": texts(apps.TEXTS[1][:9]),
    "a reader that fails": {"read_fails": "no token for a word"},
    "a reader that throws": {"read_throws": 1},
}
CAN_TRAIN_IN_C = {
    "huge": texts(apps.TEXTS[0] * 20_000),
    "a token that the model lacks": batches([FOREIGN, SOUND], [FOREIGN]),
    "a kit that fails on the held-out text": batches([SOUND], [SECRET]),
    "strings that cannot be tokenized": {"strings": [{"name": "typed", "text": "see you"}]},
    "a count of dropped words that is no count": {"vocabulary": {"dropped_per_token": -1}},
}
CANNOT_TRAIN = {
    "empty": texts(),
    "only held-out text": texts(apps.TEXTS[0][:9]),  # Its name and its first token draw that lot.
    "a reader that gives nothing": texts() | {"read_fails": "the database is locked"},
    "only tokens that the model lacks": texts([-1, apps.SHAPE.words, 2**31 - 1] * 9),
    "a kit that fails on the text": texts(SECRET[0] * 9),
}
CANNOT_TRAIN_IN_C = {"no memory for it": {"loses_texts": True}}


@pytest.fixture
def observed(phone_in, host):
    """Two lists of what the server sees of a turn, in a round with a comparison, and of how it ended."""

    async def run(**settings):
        given = {"goal": 100, "deadline_s": 3600, **settings}
        cluster, first = await phone_in(given, holders=3 if "masks" in settings else 0)
        assert (await first.turn()).status == "ok"
        await apps.publish_kit(cluster, failing_from(100))
        await cluster.operator.end_round(1)
        await model_of(cluster, 1)
        assert (await (await first.another("early")).turn()).status == "ok"
        await cluster.operator.compare(1, against=0, precision="bfloat16")
        await cluster.operator.end_round(2)
        await model_of(cluster, 2)
        cases = [CAN_TRAIN, CANNOT_TRAIN]
        if host == "curl":
            cases = [CAN_TRAIN | CAN_TRAIN_IN_C, CANNOT_TRAIN | CANNOT_TRAIN_IN_C]
        views = {}
        for number, (case, text) in enumerate((cases[0] | cases[1]).items(), 10):
            phone = await first.another(f"p{number}")
            async with observing(cluster.urls[0]) as (url, views[case]):
                await phone.turn(urls=[url], budget=4, **text)
            views[case][json.dumps(report_of(phone))] = 1
        return [{case: views[case] for case in group} for group in cases]

    return run


@apps.by_both_hosts
@pytest.mark.parametrize("masks", [{}, {"masks": MaskSettings()}], ids=["unmasked", "masked"])
async def test_a_private_turn_looks_the_same_whatever_the_text(observed, masks):
    trained, others = await observed(privacy=BUDGET, **masks)
    assert uploads(trained["usual"]) == 1
    assert [case for case, seen in (trained | others).items() if seen != trained["usual"]] == []


@apps.by_both_hosts
async def test_a_masked_turn_shows_only_whether_the_phone_could_train(observed):
    """Zeros would count as a bucket's cover, so without a budget a phone that cannot train sends nothing."""
    trained, silent = await observed(masks=MaskSettings())
    assert (uploads(trained["usual"]), uploads(silent["empty"])) == (1, 0)
    assert [case for case, seen in trained.items() if seen != trained["usual"]] == []
    assert [case for case, seen in silent.items() if seen != silent["empty"]] == []


@apps.by_both_hosts
async def test_any_other_round_tells_the_app_why_its_reader_failed(phone_in):
    _, phone = await phone_in()
    done = await phone.turn(read_fails="no token for a word")
    assert done.status == "bad_argument" and "no token for a word" in done.message, done
