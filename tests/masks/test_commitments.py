"""The curve's arithmetic, against libsodium's."""

import numpy as np
from hypothesis import example, given
from hypothesis import strategies as st
from nacl import bindings as sodium

from layerfold.masks import commitments, envelope, sharing
from layerfold.masks.terms import SCORES
from tests.kit.masked import Operator, Parties

ORDER = 2**252 + 27742317777372353535851937790883648493
MOST = sharing.FIELD // 2
NOTHING = (1).to_bytes(32, "little")


def compressed(points):
    pairs = np.frombuffer(points, np.uint8).reshape(-1, 64).copy()
    pairs[:, -1] |= pairs[:, 0] << 7
    return [pair[32:].tobytes() for pair in pairs]


def test_the_bases_differ_and_have_the_groups_prime_order():
    bases = compressed(commitments.bases(26))
    assert len(set(bases)) == 26 and all(map(sodium.crypto_core_ed25519_is_valid_point, bases))


@given(st.lists(st.integers(-MOST, MOST), min_size=1, max_size=26))
@example([0])
@example([MOST, -MOST, -1, 1])
def test_a_commitment_is_the_sum_of_each_base_times_its_figure(figures):
    due = NOTHING
    for figure, base in zip(figures, compressed(commitments.bases(len(figures))), strict=True):
        if figure:
            part = sodium.crypto_scalarmult_ed25519_noclamp((figure % ORDER).to_bytes(32, "little"), base)
            due = sodium.crypto_core_ed25519_add(due, part)
    assert compressed(commitments.of(sharing.elements(figures), [range(len(figures))])) == [due]


def test_the_same_figures_never_give_the_same_commitment():
    round = (parties := Parties()).round()
    rows = {slot: np.zeros(round.row_words(slot), "u8") for slot in (SCORES, 0)}
    heads = [envelope.Head(round, envelope.seal(round, parties.sender("acme", "p"), rows)) for _ in range(2)]
    assert len({one for head in heads for at in (0, 1) for one in compressed(head.commitments(at))}) == 6


def test_hidden_squares_keep_their_blinds_hidden_too():
    operator = Operator(parties := Parties(), parties.round()).play("acme", 10, score=(2, 0.5, 0.5))
    [bucket] = operator.plan().buckets[SCORES]
    shown, hidden = operator.round.groups(SCORES)
    for share in operator.shares(SCORES).of(bucket).values():
        assert np.frombuffer(share, "u8")[shown].all() and not np.frombuffer(share, "u8")[hidden].any()
