"""The models that the study fine-tunes, and the makers' text in their tokens."""

import itertools
import os
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import torch
import transformers
from safetensors.torch import load_file, save_file
from tokenizers import ByteLevelBPETokenizer, Tokenizer

from benchmarks import standin_pretrain
from benchmarks.study import corpora, narrow
from layerfold.models.layers import Patterns, find_layout
from layerfold.protocol.layout import Layout, TensorSpec
from layerfold.sim.standin import model as standin

HUB = {
    "pythia-70m": "EleutherAI/pythia-70m",
    "smollm2-135m": "HuggingFaceTB/SmolLM2-135M",
    "gpt2": "openai-community/gpt2",
    "distilgpt2": "distilbert/distilgpt2",
}
FLOAT32_ONLY = {"pythia-70m"}
"""Its attention logits are too large for bfloat16."""
PRETRAINING_WORKERS = 14
SHAPES = {
    "standin": standin.Shape(),
    "small": standin.Shape(width=64, blocks=6, heads=2),
    "quarter": standin.Shape(width=64, words=narrow.WORDS, heads=2),
}
"""The last has the stand-in's proportions and pre-training, with a sixteenth of its weights."""


@dataclass(frozen=True)
class Subject:
    module: torch.nn.Module
    """In float32."""
    layout: Layout
    logits: Callable[[torch.Tensor], torch.Tensor]
    dtype: torch.dtype
    """What phones compute in."""


def load(name: str, width: int = 16) -> Subject:
    """`width` is the narrow model's."""
    if name in HUB:
        module = transformers.AutoModelForCausalLM.from_pretrained(HUB[name], dtype=torch.float32)
        return of_causal_model(module, torch.float32 if name in FLOAT32_ONLY else standin.fastest_dtype())
    module = standin.StandIn(narrow.shape(width) if name == "narrow" else SHAPES[name])
    file = f"narrow-{width}.safetensors" if name == "narrow" else f"{name}.safetensors"
    module.load_state_dict(load_file(corpora.cached(file, partial(_pretrain, name, module.shape))))
    return Subject(module, standin.layout(module.shape), module, standin.fastest_dtype())


def prepare(model: str, text: str, width: int = 16) -> None:
    """Fill the cache, before many processes would each set out to."""
    load(model, width)
    for source in itertools.chain(*corpora.sources(text)):
        tokens(model, source)


def tokens(model: str, source: str) -> tuple[np.ndarray, np.ndarray]:
    """One source's training tokens, and its held-out ones."""

    def make(path: Path) -> None:
        texts = corpora.training_text(source), corpora.held_out_text(source)
        np.savez(path, *(_encode(model, text) for text in texts))

    with np.load(corpora.cached(f"tokens-{_vocabulary(model)}-{source}.npz", make)) as stored:
        return stored["arr_0"], stored["arr_1"]


def windows(stream: np.ndarray, count: int, length: int, rng: np.random.Generator) -> np.ndarray:
    starts = rng.integers(len(stream) - length, size=count)
    return stream[starts[:, None] + np.arange(length + 1)].astype(np.int64)


def of_causal_model(module: torch.nn.Module, dtype: torch.dtype) -> Subject:
    module.eval()
    first = {id(parameter): key for key, parameter in module.named_parameters()}
    named = dict(module.named_parameters(remove_duplicate=False))
    tied = {key: first[id(each)] for key, each in named.items() if first[id(each)] != key}
    specs = [TensorSpec(key, tuple(each.shape)) for key, each in named.items()]
    layout = find_layout(specs, tied, Patterns())
    return Subject(module, layout, lambda tokens: module(tokens, use_cache=False).logits, dtype)


def _vocabulary(model: str) -> str:
    return {"small": "standin", "quarter": "narrow"}.get(model, model)


def _encode(model: str, text: str) -> np.ndarray:
    if model in HUB:
        return corpora.encode(Tokenizer.from_pretrained(HUB[model]), text)
    words = narrow.WORDS if model == "narrow" else SHAPES[model].words
    path = corpora.cached(f"{_vocabulary(model)}-tokenizer.json", partial(_train_tokenizer, words))
    return corpora.encode(Tokenizer.from_file(str(path)), text)


def _train_tokenizer(words: int, path: Path) -> None:
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(corpora.pieces(corpora.generic_text()), words, show_progress=False)
    tokenizer.save(str(path))


def _pretrain(model: str, shape: standin.Shape, path: Path) -> None:
    draw = partial(windows, _encode(model, corpora.generic_text()))
    if model == "narrow":
        module = narrow.pretrained(shape, draw)
    else:
        module = standin_pretrain.pretrained(
            shape, draw, min(PRETRAINING_WORKERS, len(os.sched_getaffinity(0)))
        )
    save_file(module.state_dict(), path)
