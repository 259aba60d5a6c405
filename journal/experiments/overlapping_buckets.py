"""How many honest layers would be dropped by two rules against sums that differ by a few phones.

`sets` gives phones with different sets of layers different buckets, so that no two sums overlap in part.
`pairs` drops the smaller of any two layers' crowds that differ, and by fewer than ten phones.
"""

import itertools
import random
from collections import Counter, defaultdict

from layerfold.sim.phones.population import Population, skewed_layers

LEAST = 10

for goal in 1000, 5000, 50_000:
    rng, kinds, crowds = random.Random(0), Counter(), defaultdict(set)
    for phone in Population(seed=0, layers=24).sample(goal, 0):
        kinds[phone.maker, layers := tuple(skewed_layers(phone.profile, 24, rng))] += 1
        for layer in layers:
            crowds[phone.maker, layer].add(phone.index)
    total = sum(map(len, crowds.values()))
    today = sum(len(own) for own in crowds.values() if len(own) < LEAST)
    sets = sum(count * len(layers) for (_, layers), count in kinds.items() if count < LEAST)
    near = {
        min(pair, key=lambda key: len(crowds[key]))
        for pair in itertools.combinations((key for key, own in crowds.items() if len(own) >= LEAST), 2)
        if 0 < len(crowds[pair[0]] ^ crowds[pair[1]]) < LEAST
    }
    pairs = today + sum(len(crowds[key]) for key in near)
    print(f"{goal} phones: today {today / total:.1%}, sets {sets / total:.1%}, pairs {pairs / total:.1%}")
