"""How much trained text each rule holds out after a deletion."""

import numpy as np

from layerfold.client.training_text import is_held_out
from layerfold.client.used_text import Marks, UsedText

rng = np.random.default_rng(0)
leaks: dict[str, list[int]] = {"today": [], "first 32 of a passage": [], "saved marks": []}
for _ in range(20):
    tokens = rng.permutation(50_000)[:3000]
    trained = np.flatnonzero(~is_held_out(tokens))
    (noting := UsedText()).note(Marks([("text", tokens)]), trained)
    for start in range(100, 2900, 15):
        edited = np.delete(tokens, range(start, start + 15))
        held, was_trained = is_held_out(edited), np.isin(edited, tokens[trained])
        is_marked = UsedText(noting.noted).of(Marks([("text", edited)]))
        for rule, scored in zip(leaks, (held, held & ~np.roll(held, 32), held & ~is_marked), strict=True):
            leaks[rule].append(int((scored & was_trained).sum()))
for rule, counts in leaks.items():
    print(f"{rule}: {np.count_nonzero(counts)} of {len(counts)} edits, {sum(counts)} tokens")
