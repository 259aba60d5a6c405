"""What a phone's turns may not tell of its text: under a budget anything, and under masks the same twice."""

import contextlib
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from layerfold.client import Masking, NotPrivate, used_text
from layerfold.client.training import Trainer
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import Text
from layerfold.errors import LayerfoldError
from layerfold.masks import account
from layerfold.protocol import tokens
from layerfold.protocol.masking import MaskSettings
from layerfold.protocol.messages import Profile
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.recipe import Recipe
from tests.client.fake_aggregator import FakeAggregator
from tests.client.front_end import recording
from tests.kit.clients import phone
from tests.trust.callers import model_of

BUDGET = BudgetSettings(epsilon=8, rounds=12, turns=1, layers=2)
MODULE = SimpleNamespace(config=SimpleNamespace(get_text_config=object), named_modules=list)


class Numbers:
    eos_token_id = 0

    def __call__(self, text, **_):
        return SimpleNamespace(input_ids=[int(word) for word in text.split() if word.isdigit()])


def text_of(folder, **files):
    for name, numbers in files.items():
        (folder / name).write_text(" ".join(map(str, numbers)))
    text = Text([folder / name for name in files], Numbers())
    text.spelling = None
    return text


async def take_turn(client, tiny_gpt2, text):
    module, checkpoint = tiny_gpt2
    trainer, client.next_check_in_at = Trainer(module, checkpoint.layout, next_token_loss(module)), 0
    return await train_and_submit(client, await client.invitation(Profile(2)), trainer, Profile(2), text)


@pytest.fixture
def masked(start_cluster, maskable_settings, tiny_gpt2):
    def start(**changes):
        settings = replace(maskable_settings, goal=100, masks=MaskSettings(), **changes)
        return start_cluster(settings, tiny_gpt2[1], holders=3)

    return start


async def test_a_token_that_the_model_lacks_shows_only_in_the_phones_log(masked, tiny_gpt2, tmp_path, caplog):
    cluster, seen = await masked(privacy=BUDGET), []
    await cluster.operator.end_round(1)
    await model_of(cluster, 1)
    async with phone(cluster, "early") as client:
        await client.invitation(Profile(2))
    assert (await cluster.operator.compare(1, against=0, precision="bfloat16")).round == 3
    await cluster.operator.end_round(2)
    await model_of(cluster, 2)
    for words in 11, 12:
        text = text_of(tmp_path, a=np.random.default_rng(0).integers(1, words, 3000))
        async with recording(cluster.urls[0]) as (url, requests), phone(cluster, f"p{words}", url) as client:
            await take_turn(client, tiny_gpt2, text)
        seen.append(requests)
        assert caplog.text.count("private_step_failed") == 4 * (words == 12)  # Three scores, and training.
    assert seen[0] == seen[1]


async def test_a_turn_is_paid_under_a_lock_before_the_app_has_the_model(masked, monkeypatch):
    cluster, is_within, rivals = await masked(privacy=BUDGET), account.is_within, []
    rival = "import fcntl, sys; fcntl.flock(open(sys.argv[1], 'a'), fcntl.LOCK_EX | fcntl.LOCK_NB)"

    def judge(*given):
        rivals.append(subprocess.run([sys.executable, "-c", rival, f"{path}.lock"], capture_output=True))
        return is_within(*given)

    monkeypatch.setattr(account, "is_within", judge)
    async with phone(cluster, "p", max_epsilon=8) as client:
        path = client.masking.turns_path
        await client.download(await client.invitation(Profile(2)))
        assert rivals and all(b"BlockingIOError" in each.stderr for each in rivals)
        await cluster.operator.end_round(1)
        await model_of(cluster, 1)
        for error, why in (NotPrivate, "own count"), (LayerfoldError, "damaged"):
            client.next_check_in_at = 0
            with pytest.raises(error, match=why):
                await client.invitation(Profile(2))
            path.write_bytes(path.read_bytes().replace(b'",0,', b'",9,'))


@pytest.mark.parametrize("pin", ["root_key", "manifest_key"])
async def test_another_clusters_namesake_is_another_model(start_cluster, maskable_settings, pin):
    from tests.kit import apps

    saved = None
    for is_first in True, False:
        cluster = await start_cluster(replace(maskable_settings, privacy=BUDGET))
        if pin == "root_key":
            await apps.endorse(cluster)
        pins = {pin: tokens.public_hex(apps.ROOT)} if pin == "root_key" else await cluster.operator.pins()
        options = {"max_epsilon": 8, "seen_models": saved, **pins}
        async with phone(cluster, "p", **options) as client:
            with contextlib.nullcontext() if is_first else pytest.raises(NotPrivate):
                await client.submit(await client.invitation(Profile(2)), {}, 1)
            saved = client.seen_models


async def test_a_second_masked_round_gets_only_new_text(masked, tiny_gpt2, tmp_path):
    cluster, old = await masked(), text_of(tmp_path, a=range(1, 10))
    async with phone(cluster, "p") as client:
        await take_turn(client, tiny_gpt2, old)
        await cluster.operator.end_round(1)
        await model_of(cluster, 1)
        with pytest.raises(LayerfoldError, match="too little that is new"):
            await take_turn(client, tiny_gpt2, old)
        assert (await take_turn(client, tiny_gpt2, text_of(tmp_path, a=range(1, 10), b=[3, 1, 2]))).round == 2


async def test_a_saved_body_goes_only_to_holders_that_the_app_still_pins(masked, tiny_gpt2):
    cluster, size = await masked(), tiny_gpt2[1].layout.layers[0].size
    async with phone(cluster, "p") as client:
        invited = await client.invitation(Profile(2))
        body = await client.encode(invited, {0: np.ones(size, np.float32)}, 1)
    async with phone(cluster, "p") as client:
        pins = client.masking.holders
        client.masking.holders = {name: ["1" * 64] for name in pins}
        with pytest.raises(LayerfoldError, match="no key that this app pins"):
            await client.upload(invited.ticket, body)
        client.masking.holders = pins
        receipt = await client.upload(invited.ticket, body)
        client.masking.least_phones += 1
        assert await client.upload(invited.ticket, body) == receipt


@pytest.fixture
def own():
    return Masking({}, Ed25519PrivateKey.generate(), "")


def invitation(terms):
    return replace(FakeAggregator().invitation(), terms=str(terms), recipe=Recipe(window=50))


def taken(own, terms, text):
    """The tokens that one turn scores or trains on."""
    given = invitation(terms).recipe, MODULE, np.random.default_rng(0)
    with used_text.opened(own, invitation(terms)) as used:
        batches = text.held_out(*given, used) + text.batches(*given, used)
    return {token for batch in batches for token in batch[0].tolist()} - {0}


def test_no_token_is_used_twice_as_texts_grow_and_nearly_all_are_used_once(own, tmp_path):
    seen = set()
    for turn in range(30):
        grown = min(turn, 10)
        short = {f"m{n}": range(5000 + 100 * n, 5001 + 100 * n + n + 2 * grown) for n in range(12)}
        text = text_of(tmp_path, long=range(1, 1500 + 37 * grown), **short)
        new = taken(own, turn, text)
        assert not new & seen
        seen |= new
    assert not new and len(seen) > 0.9 * len(text.tokens)


def test_only_the_same_turn_may_have_a_text_again(own, tmp_path):
    text = text_of(tmp_path, a=range(1, 40))
    assert taken(own, 1, text) == taken(own, 1, text) != set()
    assert not taken(own, 2, text_of(tmp_path, renamed=range(1, 40)))
    old, new = [list(range(5, 37))], [list(range(32, 80))]
    assert [used_text.unused(own, invitation(terms), [old, new]) for terms in (3, 4)] == [[new], []]


def test_padding_is_not_text(own):
    first, second = ([[*range(start, start + 3), *[0] * 29]] for start in (1, 50))
    assert [used_text.unused(own, invitation(n), [one]) for n, one in enumerate([first, second, first])] == [
        [first],
        [second],
        [],
    ]


def test_damaged_marks_cost_the_text_so_far_and_no_later_text(own, tmp_path):
    taken(own, 1, old := text_of(tmp_path, a=range(1, 2000)))
    own.turns_path.with_suffix(".used").write_text("damaged")
    assert not taken(own, 2, old) and not taken(own, 2, old)
    assert taken(own, 3, text_of(tmp_path, a=range(1, 2000), b=[3000, 3001])) == {3000, 3001}


def test_damaged_marks_cost_each_models_text_in_every_call_of_its_turn(own, tmp_path):
    taken(own, 1, text_of(tmp_path, a=range(1, 40)))
    own.turns_path.with_suffix(".used").write_text("damaged")
    other = replace(invitation(3), base=replace(invitation(3).base, model="de." + "0" * 16))
    for start, invited in enumerate([invitation(2), invitation(2), other]):
        assert not used_text.unused(own, invited, [[[*range(100 * start, 100 * start + 40)]]])


def test_no_token_is_used_twice_though_texts_get_new_names_in_every_turn(own, tmp_path):
    seen = set()
    for turn in range(20):
        text = text_of(tmp_path, **{f"{turn}-{n}": range(100 * n, 101 * n) for n in range(7, 50)})
        new = taken(own, turn, text)
        assert not new & seen
        seen |= new
    assert len(seen) > 0.7 * len(text.tokens)
