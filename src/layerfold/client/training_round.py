"""An invited phone's whole round, with a Hugging Face causal language model."""

import numpy as np
from torch import Tensor

from layerfold.client.comparing import compare
from layerfold.client.machine.phone import Model
from layerfold.client.phone import Client
from layerfold.client.threads import in_thread
from layerfold.client.training import Deltas, Trainer
from layerfold.client.training_loss import refusing_to_copy
from layerfold.client.training_scores import score
from layerfold.client.training_text import Text
from layerfold.protocol.messages import Invitation, Profile, Receipt
from layerfold.protocol.scores import BASE, Score


async def train_and_submit(
    client: Client, invitation: Invitation, trainer: Trainer[Tensor], profile: Profile, text: Text
) -> Receipt:
    """Download, score the held-out text, train on the rest, compare two versions if asked, and upload."""
    module, rng = trainer.module, np.random.default_rng()
    held_out, batches = (cut(invitation.recipe, module, rng) for cut in (text.held_out, text.batches))

    def scored() -> Score:
        modes = {part: part.training for part in module.modules()}
        module.eval()
        try:
            return score(lambda ids: module(ids, use_cache=False).logits, held_out, text.spelling)
        finally:
            for part, mode in modes.items():
                part.training = mode

    def load_and_score(model: Model) -> Score | None:
        with trainer.lock:
            trainer.load(model.tensors)
            return scored() if held_out else None

    def score_and_train() -> tuple[dict[int, Score | None], Deltas]:
        with trainer.lock:
            base = load_and_score(downloaded.pop())
            with refusing_to_copy(module):
                return {BASE: base}, trainer.follow(invitation, profile, batches, rng)

    downloaded = [await client.download(invitation)]  # In a list, so that it is freed before the training.
    report, deltas = await in_thread(score_and_train)
    report |= await compare(client, invitation, load_and_score)
    return await client.submit(invitation, deltas, len(batches), report)
