"""Finds the tensors of a language model that a loss on text never reaches, from names and its config.

As layers they would hold up every round, and take noise and a share of a privacy budget.
"""

import re
from collections.abc import Collection, Mapping
from typing import Any

from layerfold.models.layers import block_of

_GENERATES = re.compile(r"(ForCausalLM|LMHeadModel|ForConditionalGeneration|Text2Text)$|_Omni_")
_DRAFTING = re.compile(r"(^|\.)(mtp|nextn|medusa|eagle|draft|patcher)(_\w+)?\.")
"""They guess several tokens ahead, or, in BLT, only choose where to cut the input."""
_TEXT_MODEL = re.compile(r"(^|\.)(language_model|text_model|llm)\.")
_OTHER_SENSES = re.compile(
    r"vision|visual|image|video|audio|speech|protein|codec|talker|2wav|projector|aligner|connector|merger"
    r"|resampler|qformer|gated_cross_attn|(^|\.)(vit|sam_model|vqmodel|perception|\w+_tokenizer_encoder)\."
)
_UNMARKED_TOWERS = {"cosmos3_omni": ("blocks.", "patch_embed.", "pos_embed.")}
"""By `model_type`. Their files drop the prefix that the module has."""
_PARTS = re.compile(r"(text|llm|thinker|vision|audio|codec|protein_encoder)_config|audio_processor")
_DEPTHS = ("decoder_layers", "num_hidden_layers", "n_layer", "n_layers")


def unused_by_text(names: Collection[str], config: Mapping[str, Any]) -> set[str]:
    """Drafting blocks, blocks past the config's depth, and towers for images or sound.

    `config` is the model's or the adapter's.
    """
    is_adapter = "peft_type" in config
    saved_as = str((config.get("architectures") or [""])[0])
    has_text_model = any(_TEXT_MODEL.search(name) for name in names)
    if is_adapter:
        task = config.get("task_type")
        is_causal = task == "CAUSAL_LM" or (not task and any(".language_model." in name for name in names))
    else:
        is_causal = bool(_GENERATES.search(saved_as)) and not config.get("is_encoder_decoder")
    unused = (
        {name for name in names if _DRAFTING.search(name)} if is_causal or "model_type" in config else set()
    )
    if not is_causal:
        return unused
    if is_adapter or any(part for key, part in config.items() if _PARTS.fullmatch(key)):
        unused |= {name for name in names if _OTHER_SENSES.search(name) and not _TEXT_MODEL.search(name)}
        unused |= {
            name for name in names if has_text_model and block_of(name) and not _TEXT_MODEL.search(name)
        }
    tower = _UNMARKED_TOWERS.get(str(config.get("model_type")), ())
    unused |= {name for name in names if name.startswith(tower)}
    text = config.get("text_config") or config
    blocks = {name: block.rpartition(".") for name in {*names} - unused if (block := block_of(name))}
    if isinstance(text, dict) and len({stack for stack, _, _ in blocks.values()}) == 1:
        depth = next((text[key] for key in _DEPTHS if isinstance(text.get(key), int)), len(names))
        for_images = text.get("cross_attention_layers") or ()
        numbers = {name: int(number) for name, (_, _, number) in blocks.items() if number.isdecimal()}
        unused |= {name for name, number in numbers.items() if number >= depth or number in for_images}
    return unused
