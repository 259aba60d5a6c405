"""The models that the study fine-tunes, and the makers' text in their tokens."""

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
from benchmarks.text_study import corpora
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
SHAPES = {"standin": standin.Shape(), "small": standin.Shape(width=64, blocks=6, heads=2)}


@dataclass(frozen=True)
class Subject:
    module: torch.nn.Module
    """In float32."""
    layout: Layout
    logits: Callable[[torch.Tensor], torch.Tensor]
    dtype: torch.dtype
    """What phones compute in."""


def load(name: str) -> Subject:
    if name in HUB:
        module = transformers.AutoModelForCausalLM.from_pretrained(HUB[name], dtype=torch.float32)
        return of_causal_model(module, torch.float32 if name in FLOAT32_ONLY else standin.fastest_dtype())
    module = standin.StandIn(SHAPES[name])
    module.load_state_dict(load_file(corpora.cached(f"{name}.safetensors", partial(_pretrain, SHAPES[name]))))
    return Subject(module, standin.layout(module.shape), module, standin.fastest_dtype())


def prepare(model: str, text: str) -> None:
    """Fill the cache, before many processes would each set out to."""
    load(model)
    for source in corpora.TEXTS[text]:
        tokens(model, source)


def tokens(model: str, source: str) -> tuple[np.ndarray, np.ndarray]:
    """One maker's training tokens, and its held-out ones."""

    def make(path: Path) -> None:
        texts = corpora.training_text(source), corpora.held_out_text(source)
        np.savez(path, *(_encode(model, text) for text in texts))

    with np.load(
        corpora.cached(f"tokens-{model if model in HUB else 'standin'}-{source}.npz", make)
    ) as stored:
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


def _encode(model: str, text: str) -> np.ndarray:
    if model in HUB:
        tokenizer = Tokenizer.from_pretrained(HUB[model])
    else:
        tokenizer = Tokenizer.from_file(str(corpora.cached("standin-tokenizer.json", _train_tokenizer)))
    return corpora.encode(tokenizer, text)


def _train_tokenizer(path: Path) -> None:
    tokenizer = ByteLevelBPETokenizer()
    tokenizer.train_from_iterator(
        corpora.pieces(corpora.generic_text()), standin.Shape().words, show_progress=False
    )
    tokenizer.save(str(path))


def _pretrain(shape: standin.Shape, path: Path) -> None:
    draw = partial(windows, _encode("standin", corpora.generic_text()))
    workers = min(PRETRAINING_WORKERS, os.cpu_count())
    save_file(standin_pretrain.pretrained(shape, draw, workers).state_dict(), path)
