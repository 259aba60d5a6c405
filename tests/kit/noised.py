"""A holder's noise and an operator that opens it, with no cluster."""

from layerfold.holder import noise as holder_noise
from layerfold.holder.messages import Certificate
from layerfold.masks import arithmetic, body, envelope, noise, plan, terms
from layerfold.masks.committee import Vote
from layerfold.masks.opening import Opener
from layerfold.privacy import accounting
from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.privacy import Budget
from tests.kit.masked import LAYOUT, Operator, Parties, Sent

PARTIES = Parties(3, makers=("h0", "h1"))
TALLOW = Layout(tuple(Layer(f"l{i}", (TensorSpec(f"l{i}", (1_875_000,)),)) for i in range(4)))
EIGHT = Budget(epsilon=8, rounds=30)


def round_at(place, budget=EIGHT, layout=LAYOUT, version=1, phones=40, **changes):
    schedule = noise.schedule(accounting.plan(budget, None, layout, version), layout)
    stated = terms.BudgetTerms(budget.epsilon, budget.delta, schedule, place)
    plain = PARTIES.round(layout=layout, bits=12, **changes).terms
    return terms.Round.of(noise.under(plain, stated, dict.fromkeys(plain.makers, phones)))


def draw_of(draws, round, maker="h0"):
    return draws.of(round, [PARTIES.identities[maker]])


def close(draws, round, plan=bytes(32), voters=("h0", "h1", "h2"), is_unbroken=True):
    votes = [
        Vote(name, is_unbroken).signed(round.digest, plan, [PARTIES.identities[name]]) for name in voters
    ]
    draws.close(Certificate(round.digest, plan, votes), PARTIES.pins)


class Noised(Operator):
    """It has every key that an operator has, and h0's noise as its holder gave it."""

    def __init__(self, round, draws):
        super().__init__(PARTIES, round)
        self.draw = draw = draw_of(draws, round)
        close(draws, round)
        upload = body.Upload(envelope.Head(round, draw.envelope), draw.envelope, {}, b"")
        self.sent[draw.mark] = Sent("h0", envelope.NOISE, {}, upload)

    def plan(self):
        cells = [plan.Cell(*cell, members) for cell, members in self.cells.items()]
        return plan.Plan(self.round, cells, {"h0": [self.draw.mark]})

    def total(self, index=1):
        def total_of(bucket):
            pieces = holder_noise.pieces(self.frames[index].values)
            total = bytearray(b"".join(self.draw.codes(index, piece) for piece in pieces))
            for name in bucket.cells:
                arithmetic.fold(total, self.sums[index, "h0", name], 12)
            return total

        opener = Opener(self.round, index, self.frames[index], self.shares(index))
        total, judged = opener.open_noised(self.plan().buckets[index], total_of)
        assert all(one.norms is None for one in judged), "no noise covers a bucket's lengths"
        return total, [one.fate for one in judged]
