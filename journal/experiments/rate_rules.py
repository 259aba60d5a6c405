"""The rules for a layer's rate that lost, for journal/feedback-rates.md. From the top of the checkout:

python journal/experiments/rate_rules.py doubling model=pythia-70m phones=8 rounds=20 text=second
"""

import math
import os
import sys

os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
sys.path.insert(0, ".")

from benchmarks.text_study.rounds import Run, Training

from layerfold.learning import rates
from layerfold.support import config


class Pace(rates.Pace, frozen=True):
    turns: float = 0.0
    """The sum of the negative votes so far."""


def until_it_turns(weight):
    return lambda vote, turns, steps: vote * max(0.1, 0.7 * min((1 + weight * turns) ** -0.5, 12 / steps))


RULES = {
    "root": lambda vote, turns, steps: vote * max(0.1, steps**-0.5),
    "doubling": until_it_turns(4),
    "one_turn": until_it_turns(30),
    "leaning": lambda *given: until_it_turns(30)(*given) + 0.03,
    "slow_to_fall": lambda vote, *rest: 0.05 * vote if vote < 0 else until_it_turns(30)(vote, *rest),
    "cautious": lambda vote, turns, steps: vote * max(0.1, min(0.7, 1.5 * abs(vote) / steps)),
}
"""The change in the log of the rate. Only the last was run with the trace corrected for its age."""


def after(rule, agreement, _swing):
    pace, vote = rule.pace, 0.0
    if sys.argv[1] == "cautious" and pace.steps:
        agreement /= 1 - rates.TRACE_DECAY**pace.steps
    square, turns = 0.9 * pace.square + 0.1 * agreement**2, getattr(pace, "turns", 0.0)
    if pace.steps and square:
        vote = min(1.0, agreement / math.sqrt(square / (1 - 0.9**pace.steps)))
    rate = pace.rate * math.exp(RULES[sys.argv[1]](vote, turns, max(1, pace.steps)))
    return Pace(min(max(rate, rule.least), rule.most), square, pace.steps + 1, turns + max(0.0, -vote))


if __name__ == "__main__":
    rates.Rule.after = after
    Training(config.convert(config.assignments(sys.argv[2:]), Run, "settings")).train(8, sys.argv[1])
