"""No text goes into two masked sums that have no noise."""

import numpy as np

from layerfold.client.used_text import Marks, UsedText
from layerfold.protocol.masking import MaskSettings
from tests.kit.apps import add_de
from tests.kit.native import needs_library
from tests.trust.callers import model_of

pytestmark = needs_library
SETTINGS = {"goal": 100, "masks": MaskSettings()}
END = 0
PADDED = [
    ([*range(70, 75), 1, 2, *[END] * 6], True),
    ([70, 81, 1, 2, *[END] * 9], True),
    ([70, 81, 1, 2, *[END] * 3], False),
    ([*[END] * 7, 3, 4, *range(90, 94)], True),
    ([*[END] * 10, 3, 95, 96], True),
]
"""Rows that share their first or last tokens and their padding, and whether each is new."""


def message(name, first, count):
    return {"name": name, "tokens": [*range(first, first + count), END]}


async def turn_in_a_new_round(cluster, phone, **task):
    done = await phone.turn(**task)
    await cluster.operator.end_round(number := (await cluster.operator.version()).version + 1)
    await model_of(cluster, number)
    (phone.folder / "notes").unlink()  # They have a date for its next check-in.
    return done.status


async def test_a_text_is_used_once_whatever_its_name_and_only_its_growth_is_new(phone_in):
    cluster, phone = await phone_in(SETTINGS, holders=3)
    old = message("a", 10, 9)
    for task, status in (
        ({"texts": [old]}, "ok"),
        ({"texts": [old, old | {"name": "b"}]}, "no_text"),
        ({"texts": [], "batches": [[old["tokens"]]]}, "no_text"),
        ({"texts": [message("a", 10, 14)]}, "ok"),
        ({"texts": [message("a", 10, 14)]}, "no_text"),
        ({"texts": [], "batches": [[[51, 52, *[END] * 10]]]}, "ok"),
        ({"texts": [], "batches": [[[61, 62, *[END] * 10]]]}, "ok"),
        ({"texts": [], "batches": [[[51, 52, *[END] * 10]]]}, "no_text"),
        *(({"texts": [], "batches": [[row]]}, "ok" if is_new else "no_text") for row, is_new in PADDED),
    ):
        assert await turn_in_a_new_round(cluster, phone, **task) == status, task


def test_padding_makes_no_new_message_count_as_used_in_python():
    known = set()
    for row, is_new in PADDED:
        used = UsedText(known)
        assert used.takes([row]) == is_new, row
        known |= used.noted


async def test_damaged_marks_cost_the_text_so_far_and_no_later_text(phone_in):
    cluster, phone = await phone_in(SETTINGS, holders=3)
    phone.folder.mkdir()
    (phone.folder / "used").write_text("damaged")
    old, new = message("a", 10, 9), message("b", 30, 9)
    for texts, status in ([old], "no_text"), ([old], "no_text"), ([old, new], "ok"):
        assert await turn_in_a_new_round(cluster, phone, texts=texts) == status


async def test_they_cost_each_models_text(phone_in):
    cluster, phone = await phone_in(SETTINGS, holders=3)
    await add_de(cluster)
    phone.folder.mkdir()
    (phone.folder / "used").write_text("damaged")
    for model, first in ("de", 10), ("default", 30):
        done = await phone.turn(model=model, texts=[message("a", first, 9)])
        assert done.status == "no_text" and "damaged" in done.message, done


async def test_a_word_of_many_tokens_that_was_used_is_new_in_another_sentence(phone_in):
    cluster, phone = await phone_in(SETTINGS, holders=3)
    one, other, known = [*range(10, 26)], [*range(41, 57)], set()
    for name, tokens in ("a", one + other), ("b", other + one):
        assert await turn_in_a_new_round(cluster, phone, texts=[{"name": name, "tokens": tokens}]) == "ok"
        used, marks = UsedText(known), Marks([(name, tokens)])
        assert not used.of(marks).any()
        used.note(marks, np.arange(len(tokens)))
        known |= used.noted


async def test_messages_that_an_app_packs_in_another_order_are_not_new(phone_in):
    (cluster, phone), turns = await phone_in(SETTINGS, holders=3), []
    a, b, c = ([*range(first, first + 3), END] for first in (10, 20, 30))
    long, other = [*range(100, 108)], [*range(200, 208)]
    for batches, is_new in (
        ([[a + b + c]], True),
        ([[c + b + a]], False),
        ([[long + a], [other + b]], True),
        ([[c + other, c + long]], False),
    ):
        used, status = UsedText(*turns), await turn_in_a_new_round(cluster, phone, texts=[], batches=batches)
        assert (status, all(map(used.takes, batches))) == ("ok" if is_new else "no_text", is_new)
        turns.append(used.noted)
