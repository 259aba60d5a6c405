"""Refuses a file whose matrices are not all there as numbers: quantised, placeholders, or a lost base."""

import re
from collections.abc import Collection, Mapping
from typing import Any

from layerfold.errors import LayerfoldError
from layerfold.models.layers import block_of, is_head
from layerfold.models.tensor_files import FLOATS
from layerfold.protocol.layout import TensorSpec

_QUANTISATION_KEYS = ("quantization_config", "quantization", "compression_config")
_CODES = re.compile(r"[./](\w*weight\w*|kernel|W_q|codes|trellis|q?data|_q?data|_?packed\w*|\w*blocks)$")
_BESIDE_CODES = re.compile(r"\.(quant_state|absmax|qzeros)\b")
_SCALE = re.compile(r"scale|SCB|absmax|zero|quant")
_MASK = re.compile(r"(bias|mask)$")
_PARAMETER = re.compile(r"(^|[./])(weight|bias|kernel|lora_\w+)$")
_CHANGES_THE_BASE_ONCE = ("pissa_niter", "corda", "astra", "lora_ga")
"""Ways to start an adapter that take out of its base something random, or something learnt from data."""
_ADVICE = "phones cannot train it. Give `init` the unquantised model, or a PEFT adapter for this one"


def check_unquantised(
    specs: Collection[TensorSpec], config: Mapping[str, Any], frozen_by_word: Collection[TensorSpec]
) -> None:
    """Its scales look like parameters, and would be all that the layers held."""
    for part in config, config.get("text_config"):
        for key in _QUANTISATION_KEYS if isinstance(part, Mapping) else ():
            how = part.get(key) if part else None
            # BitNet's "online" files keep the weights that it trains.
            if how and not (isinstance(how, dict) and how.get("quantization_mode") == "online"):
                raise LayerfoldError(f"the model is quantised, by {key} in its config, so {_ADVICE}")
    free = {spec for spec in specs if spec not in frozen_by_word}
    scaled = {_module_of(spec) for spec in free if _SCALE.search(spec.name)}
    for spec in filter(_is_quantised, specs):
        if (spec in free or _module_of(spec) in scaled) and (block_of(spec.name) or is_head(spec.name)):
            raise LayerfoldError(f"{spec.name} is quantised, as {spec.dtype}, so {_ADVICE}")


def check_filled(specs: Collection[TensorSpec]) -> None:
    for spec in specs:
        is_flattened = len(spec.shape) < 2 and re.search(r"\.lora_[AB]\.weight$", spec.name)
        if is_flattened or (spec.shape == (0,) and _PARAMETER.search(spec.name)):
            raise LayerfoldError(
                f"{spec.name} has the shape {spec.shape}, as when one rank of a sharded run saves a model: "
                "gather the weights, and save it again"
            )


def check_one_base(config: Mapping[str, Any]) -> None:
    if (start := str(config.get("init_lora_weights"))).startswith(_CHANGES_THE_BASE_ONCE):
        raise LayerfoldError(
            f"with init_lora_weights={start}, the adapter changed its base in a way that no phone can "
            "repeat: save it as plain LoRA, with PEFT's path_initial_model_for_weight_conversion"
        )


def _is_quantised(spec: TensorSpec) -> bool:
    is_narrow = spec.dtype in ("I8", "U8") and len(spec.shape) > 1 and not _MASK.search(spec.name)
    is_coded = spec.dtype not in (*FLOATS, "BOOL") and spec.size > 1 and _CODES.search(spec.name)
    return bool(is_narrow or is_coded or spec.dtype.startswith("F8") or _BESIDE_CODES.search(spec.name))


def _module_of(spec: TensorSpec) -> str:
    return re.sub(r"\.weight\..*|[./][^./]+$", "", spec.name)
