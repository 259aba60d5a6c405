"""What phones, servers and holders each refuse, and the plan."""

import random
import time

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.holder.shelf import Shelf, Shelves, require_apart
from layerfold.masks import body, committee, envelope, plan, vouchers
from layerfold.masks.committee import Thresholds, Vote
from layerfold.masks.terms import COMPARED, TOKENS, WORDS, NotMasked, Round
from layerfold.protocol import tokens
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.recipe import Recipe
from tests.kit.masked import LAYOUT, Operator, Parties

PARTIES = Parties()
ROUND = PARTIES.round(most_phones=43)
ONES = {0: np.ones(LAYOUT.layers[0].size, "f4")}


@pytest.mark.parametrize("holders", range(1, 16))
def test_thresholds_follow_from_the_number_of_holders(holders):
    _, shares, votes = Thresholds.of(holders)
    colluding = shares - 1
    assert holders - shares == (holders - 1) // 2 and votes <= holders
    assert 2 * votes - holders > colluding >= 2 * (votes - 1) - holders
    assert Thresholds.of(9) == (9, 5, 7)


def test_a_tallow_upload_has_a_small_envelope_and_is_within_ten_megabytes_at_ten_bits():
    layout = Layout(tuple(Layer(str(at), (TensorSpec(str(at), (3125, 600)),)) for at in range(4)))
    operator = Operator(PARTIES, PARTIES.round(layout=layout, bits=10, most_layers=4), layout)
    data = operator.body("acme", "p", dict.fromkeys(range(4), np.ones(1_875_000, "f4")), (1, 0, 0))
    assert len(operator.count("acme", "p", data).envelope) < 33_000
    assert len(data) <= body.most_bytes(operator.round) < 10_000_000


def changed(**changes):
    return Round.of(replace(ROUND.terms, **changes))


def test_a_phone_refuses_terms_that_would_let_the_operator_read_it():
    ROUND.require_safe(PARTIES.pins, "v6", time.time())
    real, impostor = ROUND.terms.holders, Parties().offers()[0]
    old = [replace(each, date_s=0).signed([PARTIES.identities[each.holder]]) for each in real]
    changed(holders=(*old[:2], *real[2:])).require_safe(PARTIES.pins, "v6", time.time())
    small_order = replace(real[0], box_key="0" * 64).signed([PARTIES.identities["h0"]])
    for words, round in [
        ("holder h0", changed(holders=(impostor, *real[1:]))),
        ("holder h0", changed(holders=(replace(real[0], box_key=impostor.box_key), *real[1:]))),
        ("holder h0", changed(holders=(small_order, *real[1:]))),
        ("3 holders' offers", changed(holders=(*old[:3], *real[3:]))),
        ("has 8 holders", changed(holders=real[1:])),
        ("buckets of 3", changed(least_phones=3)),
        ("another version", changed(base="a dead model")),
        ("format 1", changed(format=1)),
        ("too few for buckets", changed(most_phones=88)),
        ("rate is under", changed(recipe=Recipe(rate=1e-19))),
    ]:
        with pytest.raises(NotMasked, match=words):
            round.require_safe(PARTIES.pins, "v6", time.time())
    with pytest.raises(ValueError, match="two offers"):
        changed(holders=real[:1] * 9)
    with pytest.raises(NotMasked, match="scales"):
        ROUND.frame(LAYOUT, 0, b"\x80\x3f" * 271)


@pytest.mark.parametrize("data", [b"", b"[]", b"\xff", b'{"format": 3}', b'{"format": 1}', b"[" * 100_000])
def test_unreadable_terms_are_named(data):
    with pytest.raises(LayerfoldError, match="terms"):
        Round(data)


def test_a_server_refuses_all_that_it_can_tell():
    operator, stranger = Operator(PARTIES, ROUND), Ed25519PrivateKey.generate()
    own, content = PARTIES.sender("acme", "p"), body.of_report({TOKENS: (1, 0, 0)})
    layer = {0: body.of_delta(ROUND, "acme", 0, operator.frames[0], ONES[0])}
    good = operator.body("acme", "p", ONES)

    def sent_by(sender):
        return operator.body("acme", "p", ONES, sender=sender)

    def vouched_by(key):
        return sent_by(own._replace(voucher=vouchers.sign(key, "acme", "p", own.key.public_key())))

    def with_slots(*slots):
        return envelope.seal(ROUND, own, {slot: np.zeros(ROUND.row_words(slot), "u8") for slot in slots})

    check_in_token = tokens.sign(PARTIES.maker_keys["acme"], "phone", maker="acme", subject="p")
    for reason, data in [
        (Reason.BAD_FORMAT, b""),
        (Reason.BAD_FORMAT, good[:300]),
        (Reason.BAD_FORMAT, good[:5000] + bytes(8) + good[5008:]),
        (Reason.BAD_FORMAT, sent_by(own)[:36] + b"\x02" + good[37:]),
        (Reason.BAD_LAYOUT, good[:-1]),
        (Reason.BAD_LAYOUT, good + b"\0"),
        (Reason.BAD_LAYOUT, body.encode(ROUND, own, content)),
        (Reason.BAD_LAYOUT, with_slots(2)),
        (Reason.BAD_LAYOUT, with_slots(-COMPARED, 0)),
        (Reason.BAD_LAYOUT, body.encode(ROUND, own, content | body.of_report({WORDS: (0, 0, 0)}) | layer)),
        (Reason.BAD_FORMAT, good[:-64] + bytes(64)),
        (Reason.BAD_EXAMPLES, sent_by(own._replace(examples=0))),
        (Reason.STALE, Operator(PARTIES, changed(salt="other")).body("acme", "p", ONES)),
        (Reason.BAD_TOKEN, sent_by(own._replace(key=stranger))),
        (Reason.BAD_TOKEN, vouched_by(stranger)),
        (Reason.BAD_TOKEN, vouched_by(PARTIES.maker_keys["bolt"])),
        (Reason.BAD_TOKEN, sent_by(PARTIES.sender("acme", "p", valid_s=-86_400))),
        (Reason.BAD_TOKEN, sent_by(PARTIES.sender("acme", "p", cluster="two"))),
        (Reason.BAD_TOKEN, sent_by(own._replace(voucher=check_in_token))),
        (Reason.BAD_TOKEN, sent_by(envelope.Sender("noise:h0", PARTIES.identities["h0"]))),
        (Reason.FORBIDDEN, operator.body("acme", "other", ONES)),
    ]:
        with pytest.raises(Refusal) as caught:
            operator.count("acme", "p", data)
        assert caught.value.reason is reason, caught.value
    operator.count("acme", "p", good)
    narrow = Operator(PARTIES, changed(most_layers=1))
    with pytest.raises(Refusal, match="too_many_layers"):
        narrow.play("acme", 1)


def test_a_rivals_holder_cannot_check_in_with_a_voucher_that_it_reads():
    with pytest.raises(Refusal, match="bad_token"):
        tokens.verify(PARTIES.sender("acme", "p").voucher, PARTIES.makers, {})


def test_a_phone_sends_no_nan_since_no_server_could_tell():
    with pytest.raises(LayerfoldError, match="NaN"):
        Operator(PARTIES, ROUND).body("acme", "p", {0: ONES[0] * np.nan})


def test_a_hostile_phone_cannot_pass_anothers_boxes_off_as_its_own():
    operator, thief = Operator(PARTIES, ROUND), PARTIES.sender("acme", "thief")
    victim, own = (
        body.parse(ROUND, operator.body("acme", "p", ONES, sender=sender))
        for sender in (PARTIES.sender("acme", "p"), thief)
    )
    for position, key in enumerate(PARTIES.box_keys):
        box = victim.head.box(victim.envelope, position)
        assert victim.head.unseal(box, position, key)
        own.head.require_own = lambda *_: None  # as if the thief had signed the victim's hashes
        assert own.head.unseal(box, position, key) is None


def test_a_holder_adds_only_buckets_that_hide_each_phone():
    round = PARTIES.round()
    operator = Operator(PARTIES, round).play("acme", 11).play("bolt", 9).play("acme", 1, layers=[1])
    operator.count(
        "acme", "kit", operator.body("acme", "kit", ONES, sender=PARTIES.sender("acme", "kit", uses_kit=True))
    )
    marks = {sent.phone: mark for mark, sent in operator.sent.items()}
    shelf, honest = operator.shelf(0), [f"p{at}" for at in range(11)]

    def released(phones, maker="acme", names=None, makers=PARTIES.makers):
        roll = plan.Roll(maker, tuple(names or phones), b"".join(marks[phone] for phone in phones))
        require_apart([roll])
        return shelf.release(0, [roll], makers).shares[0]

    assert released(honest) and released(honest[:10])
    assert not released(honest[:9])
    assert not released([*honest, "kit"]), "a kit could have silenced all but one"
    assert not released(["p0", *(f"p{at}" for at in range(11, 20))], "bolt")
    assert not released([*honest[:9], "p20"]), "it did not train this layer"
    assert not released(["p0"] * 10, names=honest[:10])
    assert not released(honest, makers={"acme": {}}), "the maker's key was revoked"
    with pytest.raises(Refusal, match="twice"):
        released(["p0"] * 10)
    with pytest.raises(Refusal, match="twice"):
        require_apart([plan.Roll("acme", ("p0",), marks["p0"]), plan.Roll("acme", ("p0",), bytes(16))])


def test_a_plan_names_one_of_a_phones_two_envelopes():
    first, second = (Operator(PARTIES, ROUND).play("acme", 10) for _ in range(2))
    assert first.plan().digest != second.plan().digest
    released = second.shelf(0).release(0, first.plan().rolls(0), PARTIES.makers)
    assert released.shares == [None] and len(released.unheard) == 160


def test_only_distinct_seated_pinned_votes_for_this_plan_count():
    def vote(name, is_unbroken=True, digest=b"plan", key=None):
        return Vote(name, is_unbroken).signed(ROUND.digest, digest, [key or PARTIES.identities[name]])

    def passes(votes, pins=PARTIES.pins):
        return committee.is_certified(ROUND.terms.holders, ROUND.digest, b"plan", votes, pins)

    six, stranger = [vote(f"h{at}") for at in range(6)], Ed25519PrivateKey.generate()
    assert passes([*six, vote("h6")]) and passes([vote(name, False) for name in PARTIES.pins])
    for seventh in (six[0], vote("h6", digest=b"other"), vote("h6", key=stranger), vote("h6", False)):
        assert not passes([*six, seventh, vote("h7", False)])
    assert not passes([*six, replace(vote("h6", False), is_unbroken=True)])
    assert not passes([*six, vote("h9", key=stranger)], PARTIES.pins | {"h9": [tokens.public_hex(stranger)]})


@settings(max_examples=150)
@given(st.lists(st.integers(1, 33), min_size=1, max_size=40), st.randoms(use_true_random=False))
def test_a_plan_has_each_cell_once_in_any_order_and_drops_only_what_it_must(counts, rng):
    cells = [
        plan.Cell(
            0, "acme", str(at), [plan.Member(f"{at}.{k}", random.randbytes(16), 5) for k in range(count)]
        )
        for at, count in enumerate(counts)
    ]
    made = plan.Plan(ROUND, cells)
    shuffled = [cell._replace(members=cell.members[::-1]) for cell in rng.sample(cells, len(cells))]
    assert plan.Plan(ROUND, shuffled).digest == made.digest
    buckets = made.buckets[0]
    assert sorted(name for bucket in buckets for name in bucket.cells) == sorted(cell.name for cell in cells)
    assert sum(bucket.size for bucket in buckets) == sum(counts)
    assert all(bucket.size <= plan.cell_phones(ROUND.terms, "acme", 0) + 10 for bucket in buckets)
    assert any(bucket.flaw for bucket in buckets) == (sum(counts) < 10)


def test_format_1_still_hides_a_heavy_phone_among_more_and_a_phone_listed_twice_is_an_error():
    def cell(name, *weights):
        return plan.Cell(
            0, "acme", name, [plan.Member(f"{name}{k}", bytes(16), w) for k, w in enumerate(weights)]
        )

    heavy, light = cell("a", 12, *[1] * 16), cell("b", *[1] * 17)
    assert [bucket.flaw for bucket in plan.Plan(changed(format=1), [heavy]).buckets[0]] == ["lopsided"]
    assert [bucket.flaw for bucket in plan.Plan(changed(format=1), [heavy, light]).buckets[0]] == [None]
    assert [bucket.flaw for bucket in plan.Plan(ROUND, [heavy]).buckets[0]] == [None]
    with pytest.raises(LayerfoldError, match="twice"):
        plan.Plan(ROUND, [light, light._replace(name="c")])


def test_a_flooded_model_gives_way_to_the_others():
    def shelf(model, size_bytes):
        made = Shelf(changed(model=model, salt=random.randbytes(4).hex()), 0, None)
        made.size_bytes = size_bytes
        shelves.add(made)
        return made

    shelves = Shelves(1000)
    small, flooded = shelf("small", 100), shelf("flooded", 850)
    with pytest.raises(Refusal, match="overloaded"):
        shelves.make_room(flooded, 100)
    assert shelves.get(small.round.digest)
    shelves.make_room(small, 100)
    assert shelves.get(small.round.digest) and not shelves.get(flooded.round.digest)
    assert [shelf("small", 1) for _ in range(3)] and shelves.size_bytes == 3
