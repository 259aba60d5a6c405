"""What a server says while it knows that its date is wrong."""

from collections import Counter
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from layerfold.aggregator.fitness import Ailment, Fitness
from layerfold.aggregator.http.answers import HOST, answering
from layerfold.protocol.reasons import Reason, Refusal


def with_a_wrong_date(words="its date is wrong"):
    fitness = Fitness()
    fitness.note(Ailment.OUT_OF_TOUCH, None)
    fitness.note(Ailment.WRONG_DATE, words)
    return fitness


def test_it_is_ready_only_if_no_other_is_well():
    assert with_a_wrong_date().why_unready(is_another_well=True) == "its date is wrong"
    assert with_a_wrong_date().why_unready(is_another_well=False) is None


@pytest.mark.parametrize(("words", "reason"), [("its date is wrong", "unavailable"), (None, "bad_token")])
async def test_it_calls_no_operators_token_bad(words, reason):
    async def pause(request):
        raise Refusal(Reason.BAD_TOKEN, "the token has expired")

    app = web.Application()
    app[HOST] = SimpleNamespace(first=SimpleNamespace(fitness=with_a_wrong_date(words), refusals=Counter()))
    answer = await answering(pause)(make_mocked_request("POST", "/v1/admin/pause", app=app))
    assert answer.headers["Layerfold-Reason"] == reason
