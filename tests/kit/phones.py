"""Tiny models with their kits, as the phone library finds them."""

from functools import partial

import torch
import transformers

from benchmarks.phone_task import hub_version

WORDS, WINDOW, LAYERS = 150, 40, 7


def llama(**changes):
    """Six blocks and a head. No size is a whole number of strips, panels or packed groups."""
    torch.manual_seed(0)
    sizes = dict(vocab_size=WORDS, hidden_size=76, intermediate_size=101, num_hidden_layers=LAYERS - 1)
    sizes |= dict(num_attention_heads=2, num_key_value_heads=1, mlp_bias=True, initializer_range=0.1)
    return transformers.LlamaForCausalLM(transformers.LlamaConfig(**sizes | changes))


version_of = partial(hub_version, window=WINDOW)


def text(*lengths, seed=0, sequences=1, words=WORDS):
    generator = torch.Generator().manual_seed(seed)
    return [torch.randint(words, (sequences, length), generator=generator) for length in lengths]
