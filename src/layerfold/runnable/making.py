"""Makes a runnable model, and refuses one that does not choose as the weights do."""

from typing import Any, NamedTuple

import msgspec
import numpy as np
import onnx
import torch
from numpy.typing import NDArray
from torch import Tensor

from layerfold.client.training_text import context_length
from layerfold.errors import LayerfoldError
from layerfold.kit.graphs import OPERATORS
from layerfold.kit.hub import tokens_of
from layerfold.kit.making import refusing
from layerfold.kit.reference import onnxruntime  # type: ignore[attr-defined]  # with its telemetry off
from layerfold.kit.tokenizer import portable
from layerfold.runnable import eight_bits, graph

LEAST_AGREEMENT = 0.95
_LEAST_WINDOW, _MOST_WINDOW = 16, 128
_TEXTS_FOR_SCALES, _TEXTS_FOR_CHECK = 32, 32
_MOST_FLOATS = 1 << 20
"""In one matrix. Masks and rotary tables are smaller."""


class Unrunnable(LayerfoldError):
    def __init__(self, why: str) -> None:
        super().__init__(f"this version cannot have a runnable model: {why}")


class Made(NamedTuple):
    data: bytes
    agreement: float
    """The share of places at which its likeliest next token is that of the weights."""


def make_runnable(model: Any, tokenizer: Any) -> Made:
    """`model` is a causal model of transformers, in float32. It is used up."""
    if hasattr(model, "merge_and_unload"):
        with refusing("its adapter cannot be merged into the base", Unrunnable):
            model = model.merge_and_unload()
    start = tokens_of(tokenizer).start
    rules, pieces = portable(tokenizer, start)
    window = _window(model)
    start = start or (tokenizer.eos_token_id,)
    if None in start or len(start) > window // 4:
        raise Unrunnable("its tokenizer has no token that a text can begin with, or too many")
    model.eval().set_attn_implementation("eager")
    with torch.no_grad(), refusing("it could not be exported with a cache of keys and values", Unrunnable):
        step = graph.Step(model)
        texts, choices = _written(model, start, window // 2)
        eight_bits.shrink(model, lambda: model(input_ids=texts[:_TEXTS_FOR_SCALES], use_cache=False))
        words = model.get_output_embeddings().bias.numel()
        made = graph.exported(step)
    _require_fit_for_phones(made)
    notes = {"format": 1, "window": window, "words": words, "cache_width": sum(step.widths)}
    onnx.helper.set_model_props(
        made,
        {
            "layerfold": msgspec.json.encode(notes).decode(),
            "layerfold.rules": rules.decode(),
            "layerfold.pieces": pieces.hex(),
        },
    )
    with refusing("it does not run", Unrunnable):
        data = bytes(made.SerializeToString())
        own = _choices(data, texts[_TEXTS_FOR_SCALES:].numpy(), sum(step.widths))
    agreement = float(np.mean((own == choices[_TEXTS_FOR_SCALES:].numpy())[:, len(start) :]))
    if agreement < LEAST_AGREEMENT:
        raise Unrunnable(
            f"in 8 bits, {np.floor(1000 * agreement) / 1000:.1%} of its first choices are those of its "
            f"weights, and {LEAST_AGREEMENT:.0%} must be"
        )
    return Made(data, agreement)


def _window(model: Any) -> int:
    """One mask serves every layer, so no text may outgrow a layer's own window."""
    sliding = getattr(model.config.get_text_config(), "sliding_window", None)
    window: int = min(filter(None, (_MOST_WINDOW, context_length(model), sliding)))
    if window < _LEAST_WINDOW:
        raise Unrunnable(f"it reads only {window} tokens, and {_LEAST_WINDOW} are needed")
    return window


def _written(model: Any, start: tuple[int, ...], length: int) -> tuple[Tensor, Tensor]:
    """Texts that the model draws itself, so in its own languages, and its first choice after each token."""
    generator = torch.Generator().manual_seed(0)
    texts = torch.tensor(start).repeat(_TEXTS_FOR_SCALES + _TEXTS_FOR_CHECK, 1)
    new = texts
    cache = None
    choices = []
    while True:
        found = model(input_ids=new, cache=cache, use_cache=True)
        if not found.logits.isfinite().all():
            raise Unrunnable("its weights give numbers that are not finite")
        choices.append(found.logits.argmax(2))
        if texts.shape[1] == length:
            return texts, torch.cat(choices, 1)
        sums = found.logits[:, -1].softmax(1).cumsum(1)
        new = torch.searchsorted(sums, sums[:, -1:] * torch.rand(len(texts), 1, generator=generator))
        texts = torch.cat([texts, new], 1)
        cache = found.cache


def _require_fit_for_phones(made: onnx.ModelProto) -> None:
    if unknown := {node.op_type for node in made.graph.node} - OPERATORS:
        raise Unrunnable(f"it needs the operator {min(unknown)}, which phones do not run")
    for each in made.graph.initializer:
        if each.data_type == each.FLOAT and np.prod(each.dims) > max(_MOST_FLOATS, *each.dims, 0):
            raise Unrunnable(
                f"its {each.name} is not a plain product or embedding, and would stay in float32"
            )


def _choices(data: bytes, texts: NDArray[np.int64], cache_width: int) -> NDArray[np.int64]:
    """As a phone runs it: two texts at once, each in two steps, behind a cached row that none may see."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = torch.get_num_threads()
    options.log_severity_level = 4
    session = onnxruntime.InferenceSession(data, options, ["CPUExecutionProvider"])
    length = texts.shape[1]
    owners = np.tile([0, 1], length)
    positions = np.arange(length).repeat(2)
    sees = (owners[:, None] == owners) & (positions[:, None] >= positions)
    mask = np.where(np.pad(sees, ((0, 0), (1, 0))), 0, graph.HIDDEN).astype(np.float32)
    found = []
    for pair in texts.reshape(-1, 2, length):
        cache = np.ones((1, cache_width), np.float32)
        tokens = pair.T.flatten()
        for rows in np.split(np.arange(2 * length), 2):
            given = tokens[rows], positions[rows], mask[rows, : rows[-1] + 2], cache, rows - rows[0]
            chances, added = session.run(None, dict(zip(graph.INPUTS, given, strict=True)))
            cache = np.concatenate([cache, added])
            found.append(chances.argmax(1))
    return np.concatenate(found).reshape(-1, length, 2).transpose(0, 2, 1).reshape(texts.shape)
