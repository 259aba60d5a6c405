"""Fine-tunes a causal language model through a running cluster, with a folder's text shared among phones."""

import argparse
import asyncio
import os
import sys
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from layerfold.client import Client
from layerfold.client.training import Trainer
from layerfold.client.training_budget import Device, measure
from layerfold.client.training_loss import next_token_loss
from layerfold.client.training_round import train_and_submit
from layerfold.client.training_text import Text, context_length, text_files
from layerfold.errors import LayerfoldError
from layerfold.operator import settings
from layerfold.operator.client import OperatorClient
from layerfold.protocol import tokens
from layerfold.protocol.messages import Invitation
from layerfold.protocol.recipe import Recipe
from layerfold.trust.keys import load_key

PHONES = 6  # The goal in settings.toml.
DEVICE = Device(memory_bytes=700 << 20, battery_joules=100, flops_per_joule=2e10)


async def take_part(client, trainer, costs, text):
    """One phone's round, from check-in to receipt."""
    while not isinstance(invitation := await client.check_in(costs.plan(DEVICE).profile), Invitation):
        if invitation.reason == "already_counted":  # By an earlier run that was interrupted.
            return
        await asyncio.sleep(invitation.after_s)
    plan = costs.plan_for(DEVICE, invitation)
    trainer.recompute = plan.recompute
    receipt = await train_and_submit(client, invitation, trainer, plan.profile, text)
    layers = [part.layer for part in receipt.layers]
    print(f"Round {receipt.round}: {receipt.phone} trained layers {layers}", flush=True)


async def main(options):
    cluster = settings.load(options.config)
    # A real phone gets its token from its maker. A local test cluster holds the makers' keys.
    makers = [(path.stem, load_key(path)) for path in options.key] or [*cluster.load_maker_keys().items()][:2]
    if not makers:
        raise LayerfoldError("pass a maker's private key with --key MAKER.pem")
    tokenizer = AutoTokenizer.from_pretrained(options.model)
    text = Text(text_files(options.folder), tokenizer)
    usual = Recipe()  # A phone plans before it is invited, for the recipe that it expects.
    if len(text.tokens) < PHONES * usual.window:
        raise LayerfoldError(f"{options.folder} needs at least {PHONES * usual.window} tokens of text")
    module = AutoModelForCausalLM.from_pretrained(options.model)

    # An app ships with its root_key. This one runs on the operator's machine, and asks.
    operator = OperatorClient(cluster.aggregators, cluster.operator_token(), cluster.ssl_context())
    pins, cluster_id = await operator.pins(), await operator.cluster_id()

    def phone(index):
        maker, key = makers[index % len(makers)]
        token = tokens.sign(key, "phone", maker=maker, subject=f"phone-{index}", cluster=cluster_id)
        return Client(cluster.aggregators, token, ca=cluster.ssl_context(), use_cdn=False, **pins)

    async with phone(0) as client:
        manifest = await client.manifest(await client.latest())
    trainer = Trainer(module, manifest.layout, next_token_loss(module))
    window = min(usual.window, context_length(module) or usual.window)
    costs = measure(trainer, torch.zeros(1, window, dtype=torch.long))

    for number in range(manifest.version + 1, manifest.version + 1 + options.rounds):
        for index, share in enumerate(text.split(PHONES)):
            async with phone(index) as client:
                await take_part(client, trainer, costs, share)
        async with phone(0) as client, asyncio.timeout(900):
            while (await client.latest()).version < number:
                await asyncio.sleep(0.5)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds .txt files")
    parser.add_argument("--model", default="distilbert/distilgpt2", help="as given to `layerfold init`")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--key", type=Path, action="append", default=[], help="MAKER.pem, to sign tokens")
    parser.add_argument(
        "--config", type=Path, default=os.environ.get("LAYERFOLD_CONFIG"), help="the cluster's operator.toml"
    )
    try:
        asyncio.run(main(parser.parse_args()))
    except LayerfoldError as error:
        sys.exit(str(error))
