"""Readies a Hugging Face causal model for a trace, and describes its tokenizer."""

from collections.abc import Callable
from contextlib import suppress
from typing import Any

from torch import Tensor

from layerfold.client.training_text import context_length
from layerfold.client.training_vocabulary import Vocabulary
from layerfold.client.training_words import Words
from layerfold.kit.plan import Tokens, Unsupported

_TRIAL_TOKENS = 100


def plain_logits(module: Any) -> Callable[[Tensor], Tensor]:
    """Switches it to the code that has no fused kernel and takes the same path for all tokens."""
    module.set_attn_implementation("eager")
    with suppress(ValueError):  # It has no experts, or only its own code for them.
        module.set_experts_implementation("batched_mm")
    if getattr(getattr(module, "active_peft_config", None), "is_prompt_learning", False):
        return lambda tokens: module(input_ids=tokens, use_cache=False, logits_to_keep=tokens.shape[1]).logits
    return lambda tokens: module(input_ids=tokens, use_cache=False).logits


def window_of(module: Any, wanted: int) -> int:
    """A kit pads every text to its window, so the model must treat all lengths up to that alike."""
    window = min(wanted, context_length(module) or wanted)
    rope = getattr(module.config.get_text_config(), "rope_parameters", None) or {}
    for each in rope, *rope.values():  # Some have one for each type of layer.
        is_long = isinstance(each, dict) and each.get("rope_type") == "longrope"
        if is_long and window > (most := each["original_max_position_embeddings"]):
            raise Unsupported(f"its LongRoPE changes past {most:,} tokens: give a --window of at most that")
    return window


def tokens_of(tokenizer: Any) -> Tokens:
    vocabulary, words, tokens = Vocabulary(tokenizer), Words(tokenizer), range(len(tokenizer))
    end = tokenizer.eos_token_id

    def kind(token: int) -> int:
        marks = (
            *(token in vocabulary.unknown, token in vocabulary.spaces),
            *(words.begins(token), words.goes_on(token), words.joins(token), words.is_unspaced(token)),
            *(words.begins(token) and not words.has_a_first_letter(token), token == end),
        )
        return sum(mark << bit for bit, mark in enumerate(marks))

    special = {*tokenizer.all_special_ids, *tokenizer.get_added_vocab().values()}
    trials = [tokenizer.decode([each]) for each in sorted({*tokens} - special)[-_TRIAL_TOKENS:]]
    return Tokens(bytes(map(kind, tokens)), tuple(vocabulary.start(trials)), vocabulary.drops_letters)
