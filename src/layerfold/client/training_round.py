"""An invited phone's whole round, with a Hugging Face causal language model."""

import asyncio
import time
from functools import cache

import numpy as np
from torch import Tensor

from layerfold.client import unseen, used_text
from layerfold.client.comparing import compare
from layerfold.client.machine.phone import Model
from layerfold.client.phone import Client
from layerfold.client.threads import in_thread
from layerfold.client.training import Deltas, Trainer
from layerfold.client.training_loss import next_token_logits, refusing_to_copy
from layerfold.client.training_scores import score
from layerfold.client.training_text import Text
from layerfold.protocol.messages import Invitation, Profile, Receipt
from layerfold.protocol.scores import BASE, Score


async def train_and_submit(
    client: Client, invitation: Invitation, trainer: Trainer[Tensor], profile: Profile, text: Text
) -> Receipt:
    """Download, score the held-out text, train on the rest, compare two versions if asked, and upload.

    A masked round without a budget gets only text that no such round has had. In a private round, whatever
    fails on the text is logged, and the phone sends zeros or blank scores.
    """
    module, rng, is_private = trainer.module, np.random.default_rng(), bool(invitation.private_layers)

    @cache
    def cut() -> tuple[list[Tensor], list[Tensor]]:
        """The batches to score, and those to train on."""
        given = invitation.recipe, module, rng
        if used_text.applies(invitation) and client.masking:
            with used_text.opened(client.masking, invitation) as used:
                return text.held_out(*given, used), text.batches(*given, used)
        with unseen.failures("reading", is_private):
            return text.held_out(*given), text.batches(*given)
        return [], []

    def scored() -> Score:
        modes = {part: part.training for part in module.modules()}
        module.eval()
        try:
            return score(lambda ids: next_token_logits(module, ids), cut()[0], text.spelling)
        finally:
            for part, mode in modes.items():
                part.training = mode

    def load_and_score(model: Model) -> Score | None:
        with trainer.lock:
            trainer.load(model.tensors)
            with unseen.failures("scoring", is_private):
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
    return await client.submit(invitation, deltas, len(cut()[1]), report | compared)
