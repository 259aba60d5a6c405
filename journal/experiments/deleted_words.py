"""How much held-out text had been trained on, after words are deleted from a file?

PYTHONPATH=. python journal/experiments/deleted_words.py

The worst case: every token outside the held-out tenth had been trained on.
`journal/bugs/a-deletion-moves-trained-text-into-the-scores.md` has the results.
"""

import numpy as np
from xxhash import xxh3_64_intdigest

from layerfold.client.training_text import is_held_out

TOKENS, FILES, DELETED = 3000, 60, 15


def hashes_of(tokens):
    runs = np.lib.stride_tricks.sliding_window_view(tokens.astype("<i8"), 8)
    return np.fromiter(map(xxh3_64_intdigest, runs), np.uint64, len(runs))


def short_passages(tokens, length=16):
    """A mark holds out a fixed, short run, so a deleted start lets no passage run on."""
    held = np.zeros(len(tokens), bool)
    for start in np.flatnonzero(hashes_of(tokens) % (10 * length) == 0):
        held[start + 8 : start + 8 + length] = True
    return held


def measured(rule, deletions, remembers):
    rng, wrong, held = np.random.default_rng(0), 0, 0
    for _ in range(FILES):
        tokens = rng.integers(50_000, size=TOKENS)
        kept = np.ones(TOKENS, bool)
        for start in rng.integers(TOKENS - DELETED, size=deletions):
            kept[start : start + DELETED] = False
        was_trained, is_held = ~rule(tokens)[kept], rule(tokens[kept])
        if remembers:  # It has saved a hash of each run of eight tokens that it trained on.
            saved = hashes_of(tokens)[np.convolve(~rule(tokens), np.ones(8), "valid") == 8]
            is_held &= np.convolve(np.isin(hashes_of(tokens[kept]), saved), np.ones(8)) == 0
        wrong, held = wrong + (was_trained & is_held).sum(), held + is_held.sum()
    return f"{wrong / held:.2%}"


if __name__ == "__main__":
    for rule, remembers in (is_held_out, False), (short_passages, False), (is_held_out, True):
        print(rule.__name__, remembers, [measured(rule, count, remembers) for count in (1, 5, 20)])
