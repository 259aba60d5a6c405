"""An invited phone's whole round, with a Hugging Face causal language model."""

import asyncio
import math
import time
from functools import cache

import numpy as np
from torch import Tensor, nn

from layerfold.client import unseen, used_text
from layerfold.client.comparing import compare
from layerfold.client.machine.phone import Model
from layerfold.client.phone import Client
from layerfold.client.threads import in_thread
from layerfold.client.training import Deltas, Trainer
from layerfold.client.training_loss import next_token_logits, refusing_to_copy
from layerfold.client.training_scores import tally
from layerfold.client.training_text import Text, text_config
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import Invitation, Profile, Receipt
from layerfold.protocol.scores import BASE, Score


async def train_and_submit(
    client: Client,
    invitation: Invitation,
    trainer: Trainer[Tensor],
    profile: Profile,
    text: Text,
    rng: np.random.Generator | None = None,
) -> Receipt:
    """Download, score the held-out text, train on the rest, compare two versions if asked, and upload.

    In a private round, whatever fails on the text is logged, and the phone sends zeros or blank scores.
    A masked round without a budget gets only text that no such round has had. There, text that cannot be
    read or scored is logged and left out, and this raises only if no training is possible.
    A phone with no new held-out text then scores the text that it is about to train on.
    `rng` draws the text and the layers. Only a simulated phone passes one, so that its turn can be repeated.
    """
    module = trainer.module
    rng = rng or np.random.default_rng()
    is_private = bool(invitation.private_layers)

    @cache
    def cut() -> tuple[list[Tensor], list[Tensor]]:
        """The batches to score, and those to train on."""
        given = invitation.recipe, module, rng
        if unseen.hides_text(invitation):
            with unseen.failures("reading"):
                text.read_for(invitation)
        if used_text.applies(invitation) and client.masking:
            with used_text.opened(client.masking, invitation) as used:
                held_out, batches = text.held_out(*given, used), text.batches(*given, used)
            batches = _known_to(module, batches)
            # The servers see which scores a phone has. No version has had these batches in a masked round.
            return _known_to(module, held_out) or batches, batches
        with unseen.failures("reading", is_private):
            return text.held_out(*given), text.batches(*given)
        return [], []

    def scored() -> Score:
        modes = {part: part.training for part in module.modules()}
        module.eval()
        try:
            sums = tally(lambda ids: next_token_logits(module, ids), cut()[0], text.spelling)
            return sums.score(always_has_words=used_text.applies(invitation))
        finally:
            for part, mode in modes.items():
                part.training = mode

    def load_and_score(model: Model) -> Score | None:
        with trainer.lock:
            trainer.load(model.tensors)
            with unseen.failures("scoring", unseen.hides_text(invitation)):
                return scored() if cut()[0] else None
        return None

    def score_and_train() -> tuple[dict[int, Score | None], Deltas]:
        with trainer.lock:
            base = load_and_score(downloaded.pop())
            with refusing_to_copy(module):
                return {BASE: base}, trainer.follow(invitation, profile, cut()[1], rng)

    downloaded = [await client.download(invitation)]  # In a list, so that it is freed before the training.
    began_s, left_s = time.monotonic(), client.seconds_left(invitation) if is_private else 0
    # A private turn fetches nothing once it has read text.
    compared = await compare(client, invitation, load_and_score) if is_private else {}
    report, deltas = await in_thread(score_and_train)
    if is_private:
        await asyncio.sleep(unseen.padding_s(time.monotonic() - began_s, left_s))
    else:
        compared = await compare(client, invitation, load_and_score)
    examples = invitation.recipe.steps if invitation.terms else len(cut()[1])
    return await client.submit(invitation, deltas, examples, report | compared)


def _known_to(module: nn.Module, batches: list[Tensor]) -> list[Tensor]:
    """The batches without a token that the model lacks. One such token must not silence a masked phone."""
    words = getattr(text_config(module), "vocab_size", None) or math.inf
    kept = []
    for batch in batches:
        with unseen.failures("reading"):
            if int(batch.min()) < 0 or int(batch.max()) >= words:
                raise LayerfoldError(f"a token is not below {words}: the tokenizer is for another model")
            kept.append(batch)
    return kept
