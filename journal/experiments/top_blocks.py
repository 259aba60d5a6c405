"""SmolLM2-135M's top blocks under the product's policy and step, with enough phones to whiten them fully.

    python -m journal.experiments.top_blocks OUT.jsonl ROUNDS today|0.6.0

The whole model would take ten core-minutes a round. So the lower blocks are frozen, and their outputs are
kept in the studies' cache for all rules to share. Each round's text is read again `FRESH_ROUNDS` later.
The head has only the text's commonest tokens, and no other is scored. Every phone trains every open block.
"""

import json
import sys
from contextlib import ExitStack

from journal.experiments.learning_variants import VARIANTS  # First, since it sets the threads.

# isort: split
import numpy as np
import torch
from safetensors.torch import load_file, save_file

from benchmarks.server import Server
from benchmarks.study import corpora, subjects
from benchmarks.study.rounds import PHONE_RATE, _keep_freed_memory
from benchmarks.study.text import Text
from layerfold.protocol.layout import Layout
from layerfold.protocol.messages import Profile
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.phones.population import MAKER_SHARES

MODEL, BLOCKS, WORDS = "smollm2-135m", 3, 6144
PHONES, FRESH_ROUNDS, AT_ONCE = 3 * 576, 14, 32


class Top:
    def __init__(self):
        subject, self._text = subjects.load(MODEL), Text(MODEL, "second", 32, 0)
        self.layout = Layout(subject.layout.layers[-BLOCKS:])
        self._own = [[subject.module.get_parameter(t.name) for t in x.tensors] for x in self.layout.layers]
        self.first = [torch.cat([each.detach().flatten() for each in own]).numpy() for own in self._own]
        self._model = model = subject.module.model.requires_grad_(False)
        self._turns = [x.bfloat16() for x in model.rotary_emb(torch.zeros(1), torch.arange(32)[None])]
        model.layers.bfloat16()
        dealt, rng = np.zeros(len(MAKER_SHARES), int), np.random.default_rng(0)
        makers = (rng.choice(len(dealt), PHONES, p=MAKER_SHARES) for _ in range(FRESH_ROUNDS))
        self._tokens = [self._text.held_out(64), *(self._text.draw(each, 1, dealt) for each in makers)]
        common = np.argsort(-np.bincount(np.concatenate(self._tokens[1:]).ravel()), kind="stable")[:WORDS]
        self._places = torch.full((len(model.embed_tokens.weight),), -100)
        self._places[common] = torch.arange(WORDS)
        words = model.embed_tokens.weight[common]
        self._head = (words - words.mean(0)).bfloat16()

    def _through(self, blocks, stream):
        for block in blocks:
            stream = block(stream, position_embeddings=self._turns)
        return stream

    def batches(self, part):
        """The open blocks' inputs, and the tokens to predict. Part 0 is held out."""
        tokens, model = torch.from_numpy(self._tokens[part][:, 0].astype(np.int64)), self._model

        def make(path):
            streams = (model.embed_tokens(each[:, :-1]).bfloat16() for each in tokens.split(AT_ONCE))
            save_file({"x": torch.cat([self._through(model.layers[:-BLOCKS], x) for x in streams])}, path)

        inputs = load_file(corpora.cached(f"{MODEL}-below-{BLOCKS}-{part}.safetensors", make))["x"]
        return zip(inputs.split(AT_ONCE), self._places[tokens[:, 1:]].split(AT_ONCE), strict=True)

    def _losses(self, weights, part):
        for own, flat in zip(self._own, weights, strict=True):
            pieces = torch.from_numpy(flat).split([each.numel() for each in own])
            for each, values in zip(own, pieces, strict=True):
                each.requires_grad_(part > 0).data.copy_(values.view(each.shape))
        for inputs, wanted in self.batches(part):
            normed = self._model.norm(self._through(self._model.layers[-BLOCKS:], inputs)).bfloat16()
            logits = (normed @ self._head.T).float().flatten(0, 1)
            losses = torch.nn.functional.cross_entropy(logits, wanted.flatten(), reduction="none")
            yield losses.view(wanted.shape).sum(1) / (wanted >= 0).sum(1).clamp(min=1)

    def score(self, weights):
        by_maker = torch.cat(list(self._losses(weights, 0))).view(len(MAKER_SHARES), -1).mean(1)
        return round(float(by_maker.numpy() @ MAKER_SHARES), 4)

    def means(self, weights, number):
        sums = [np.zeros_like(each) for each in weights]
        for losses in self._losses(weights, 1 + (number - 1) % FRESH_ROUNDS):
            gradients = iter(torch.autograd.grad(losses.sum(), [x for own in self._own for x in own]))
            for total, own in zip(sums, self._own, strict=True):
                total -= torch.cat([next(gradients).flatten() for _ in own]).float().numpy()
        return {index: total * np.float32(PHONE_RATE / PHONES) for index, total in enumerate(sums)}


def main(out, rounds, rule):
    _keep_freed_memory()
    top, losses = Top(), {}
    for part in range(rule == "today", FRESH_ROUNDS + 1, 2):  # Two rules that start together share the work.
        top.batches(part)
        print("below", part, flush=True)
    server = Server(top.layout, top.first, RoundSettings(goal=PHONES, quorum=1))
    for number in range(rounds + 1):
        if number:
            receipt = server.count("all", Profile(BLOCKS), 1, top.means(server.weights, number))
            for total in server.totals:
                total *= PHONES
            server.close([receipt] * PHONES)
        if number % 2 == 0:
            losses[number] = top.score(server.shipped)
            shares = [pace.whitening for pace in server.state.paces.values()]
            print(f"round {number}: {losses[number]}\n", np.round(server.rates, 5), shares, flush=True)
    with open(out, "a") as file:
        print(json.dumps({"name": f"SmolLM2's top {BLOCKS} blocks, {rule}", "loss": losses}), file=file)


if __name__ == "__main__":
    with ExitStack() as patches:
        for patch in () if sys.argv[3] == "today" else VARIANTS[sys.argv[3]]():
            patches.enter_context(patch)
        main(sys.argv[1], int(sys.argv[2]), sys.argv[3])
