"""A small residual network that guesses a word from its context, and makers' text for it."""

import numpy as np

from layerfold.protocol.layout import Layer, Layout, TensorSpec

BLOCKS, WIDTH, WORDS = 3, 32, 64
HEAD = BLOCKS
LAYOUT = Layout(
    (
        *(
            Layer(f"block {at}", tuple(TensorSpec(f"{name}{at}", (WIDTH, WIDTH)) for name in ("in", "out")))
            for at in range(BLOCKS)
        ),
        Layer("head", (TensorSpec("words", (WORDS, WIDTH)),), "head"),
    )
)
_TEACHER_WIDTH, _HELD_OUT = 96, 1000
_CONTEXTS_APART = 0.3


def _normal(rng, deviation, *shape):
    return np.float32(deviation) * rng.standard_normal(shape, np.float32)


def _log_odds(scores):
    scores = scores - scores.max(axis=-1, keepdims=True)
    return scores - np.log(np.exp(scores).sum(axis=-1, keepdims=True))


def untrained(rng):
    """One flat array for each layer."""
    blocks = [
        np.concatenate([_normal(rng, deviation, WIDTH**2) for deviation in (WIDTH**-0.5, 0.03)])
        for _ in range(BLOCKS)
    ]
    return [*blocks, _normal(rng, 0.02, WORDS * WIDTH)]


def _forward(weights, stream):
    """The words' log odds, the input of each layer, and each block's neurons."""
    inputs, neurons = [stream], []
    for inner, outer in (flat.reshape(2, WIDTH, WIDTH) for flat in weights[:HEAD]):
        neurons.append(np.maximum(inputs[-1] @ inner.T, 0))
        inputs.append(inputs[-1] + neurons[-1] @ outer.T)
    return _log_odds(inputs[-1] @ weights[HEAD].reshape(WORDS, WIDTH).T), inputs, neurons


def descents(weights, contexts, words):
    """By phone and layer: minus the gradient of its mean loss. Both inputs are by phone and word."""
    odds, inputs, neurons = _forward(weights, contexts)
    error = (np.eye(WORDS, dtype=np.float32)[words] - np.exp(odds)) / np.float32(words.shape[1])
    found, back = [error.mT @ inputs[HEAD]], error @ weights[HEAD].reshape(WORDS, WIDTH)
    for at in reversed(range(BLOCKS)):
        inner, outer = weights[at].reshape(2, WIDTH, WIDTH)
        active = (back @ outer) * (neurons[at] > 0)
        found.append(np.concatenate([active.mT @ inputs[at], back.mT @ neurons[at]], axis=1))
        back = back + active @ inner
    return np.stack(found[::-1], axis=1).reshape(len(words), len(weights), -1)


class Texts:
    """A wider network writes all of them. Each has its own usual context, and favours words by its tilt.

    At a tilt of 1, a word's odds differ between two texts by about four times.
    """

    def __init__(self, rng, tilts):
        self._hidden = _normal(rng, 1.2 * WIDTH**-0.5, WIDTH, _TEACHER_WIDTH)
        self._scores = _normal(rng, 3.5 * _TEACHER_WIDTH**-0.5, _TEACHER_WIDTH, WORDS)
        self._contexts = _normal(rng, _CONTEXTS_APART, len(tilts), WIDTH)
        self._favours = [_normal(rng, tilt, WORDS) for tilt in tilts]
        self._held_out = [self._draw(rng, text, _HELD_OUT) for text in range(len(tilts))]

    def _draw(self, rng, text, *shape):
        contexts = _normal(rng, 1, *shape, WIDTH) + self._contexts[text]
        scores = np.maximum(contexts @ self._hidden, 0) @ self._scores + self._favours[text]
        return contexts, np.exp(_log_odds(scores))

    def typed(self, rng, text, phones, length):
        """Contexts and their words, by phone."""
        contexts, odds = self._draw(rng, text, phones, length)
        return contexts, (odds[..., :-1].cumsum(axis=-1) < rng.random((phones, length, 1))).sum(axis=-1)

    def losses(self, weights):
        """By text, in nats a word."""
        return [-float((_forward(weights, x)[0] * odds).sum()) / _HELD_OUT for x, odds in self._held_out]
