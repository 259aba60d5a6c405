"""What each choice in `runnable/eight_bits.py` gains: eight_bit_parts.py MODEL TEXT.

It leaves out one at a time. The products are played in float32, so that nothing is exported.
"""

import copy
import sys
from pathlib import Path
from unittest.mock import patch

import torch
import transformers

from layerfold.runnable import eight_bits, making

torch.set_grad_enabled(False)
model = transformers.AutoModelForCausalLM.from_pretrained(sys.argv[1], dtype=torch.float32).eval()
tokenizer = transformers.AutoTokenizer.from_pretrained(sys.argv[1])
for_scales, own = making._written(model, (tokenizer.eos_token_id,), 64)[0].split(32)
real = torch.tensor(tokenizer(" ".join(Path(sys.argv[2]).read_text().split())).input_ids[: 32 * 63])
real = torch.cat([own[:, :1], real.view(32, 63)], 1)


def choices(module):
    return [
        torch.cat([module(input_ids=few).logits.argmax(2)[:, 1:] for few in each.split(8)])
        for each in (own, real)
    ]


def played(product, given):
    matrix = product.matrix
    rows = (given - product.mean) * matrix.input_scales
    steps = rows.abs().amax(-1, keepdim=True) / (63 * eight_bits._SECOND_TERM) + 1e-20
    return (rows / steps).round() @ matrix.codes.float() * steps * matrix.output_scales + product.bias


def without_the_mean(rows):
    return eight_bits.Inputs(0 * rows[0], rows.T @ rows / len(rows))


eight_bits.Product.forward, wanted = played, choices(model)
for name, change in {
    "all": patch.object(eight_bits, "_ZERO_POINT", 64),
    "one term of 8 bits": patch.object(eight_bits, "_SECOND_TERM", 2),
    "no spreading of errors": patch.object(eight_bits, "_spread_errors", lambda *_: None),
    "no scales for inputs": patch.object(
        eight_bits, "_input_scales", lambda weight, _: torch.ones(len(weight))
    ),
    "no mean": patch.object(eight_bits.Inputs, "of", without_the_mean),
}.items():
    with change:
        small = copy.deepcopy(model)
        eight_bits.shrink(small, lambda small=small: small(input_ids=for_scales, logits_to_keep=0))
        same = [(a == b).float().mean() for a, b in zip(choices(small), wanted, strict=True)]
    print(f"{name}: {same[0]:.1%} on its own text, {same[1]:.1%} on real text", flush=True)
