"""Scores a Hugging Face causal model, or an adapter for one, on a folder of text."""

import logging
import re
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from layerfold.client import Model
from layerfold.client.training import load_weights
from layerfold.client.training_loss import next_token_logits
from layerfold.client.training_names import as_tensor
from layerfold.client.training_text import Text, context_length, text_files
from layerfold.errors import LayerfoldError
from layerfold.models import assets, token_ids, whole
from layerfold.models.layers import block_of
from layerfold.operator.evaluator_scores import HeldOut
from layerfold.protocol.operator import Evaluation
from layerfold.support import drafts

log = logging.getLogger(__name__)

_LONGEST_WINDOW = 256
_OTHER_TASK = re.compile(r"For(?!CausalLM|ConditionalGeneration)[A-Z]")
_LEAK = 1e-4
"""The share of a change in later logits that may show in earlier ones. Rounding gives about 1e-6."""


class TextScorer:
    """Makers count equally overall. None of the model's own code is run."""

    def __init__(self, model: Model, folder: Path, sequences: int, makers: Collection[str]) -> None:
        files = files_by_maker(folder, makers)
        self._module, tokenizer = build(model)
        check_causal(self._module)
        length = min(_LONGEST_WINDOW, context_length(self._module) or _LONGEST_WINDOW)
        rows = self._module.get_input_embeddings().weight.shape[0]
        # Such as Gemma 3's mark for an image, which a text can spell. An ordinary token must have a row.
        added = [one for one in tokenizer.get_added_vocab().values() if one >= rows]
        unreadable = torch.tensor(added, dtype=torch.int64)
        batches, spelling = {}, {}
        for maker, paths in files.items():
            text = Text(paths, tokenizer)
            spelling[maker] = text.spelling
            windows = text.windows(length + 1)  # The model never reads a run's last token.
            known = (run[~torch.isin(run, unreadable)] for run in windows)
            runs = [run for run in known if len(run) > 1]
            if not runs:
                cause = " that the vocabulary has" if text.spelling.dropped_per_token else ""
                raise LayerfoldError(f"{paths[0]} has too little text{cause} to score")
            count = min(sequences, len(runs))
            batches[maker] = [runs[index * len(runs) // count][None] for index in range(count)]
            if (highest := max(int(run.max()) for run in batches[maker])) >= rows:
                raise LayerfoldError(
                    f"the tokenizer gives {maker} the token {highest:,}, and the model's vocabulary has "
                    f"only {rows:,}: the two do not belong together"
                )
        self._held_out = HeldOut(batches, spelling=spelling)

    def __call__(self, model: Model) -> Evaluation:
        load_weights(self._module, model.manifest.layout, model.tensors)
        return self._held_out.evaluate(model.manifest.version, self._logits)

    def _logits(self, tokens: Tensor) -> Tensor:
        return next_token_logits(self._module, tokens)


def check_causal(module: Any) -> None:
    """A config does not always say. A model that sees the token that it predicts would score too well."""
    rows = module.get_input_embeddings().weight.shape[0]
    with torch.no_grad():
        one, other = (
            next_token_logits(module, torch.tensor([[3, 4, *end]]) % rows)[0] for end in ((5, 6), (7, 8))
        )
    change = (one - other).abs()
    if change[:2].max() > _LEAK * change[2:].max():
        raise LayerfoldError(
            "the model is masked or bidirectional, not causal: later tokens change earlier logits"
        )


def files_by_maker(folder: Path, makers: Collection[str]) -> dict[str, list[Path]]:
    """A name stands for the maker that it spells, in any case. If none does, they are plain labels."""

    def folded(name: str) -> str:
        return re.sub(r"[\s_-]+", "-", name.strip().casefold())

    spelling = {folded(maker): maker for maker in makers}
    found: dict[str, list[Path]] = {}
    for path in text_files(folder):
        name = path.stem if path.parent == folder else path.relative_to(folder).parts[0]
        found.setdefault(name if name in makers else spelling.setdefault(folded(name), name), []).append(path)
    strangers = [name for name in found if name not in makers]
    if strangers and len(strangers) < len(found):
        raise LayerfoldError(
            f"{found[strangers[0]][0]} belongs to no maker: call it one of {', '.join(sorted(makers))}, "
            f"or move it out of {folder}"
        )
    return dict(sorted(found.items()))


def build(model: Model, needs_tokenizer: bool = True) -> tuple[Any, Any]:
    """The module and its tokenizer, if it has one, from the files that travel with the weights."""
    if "standin.json" in model.assets:
        raise LayerfoldError("the stand-in has no tokenizer, and is scored on generated text: omit --text")
    try:
        import transformers

        transformers.logging.disable_progress_bar()  # type: ignore[no-untyped-call]
        with drafts.folder() as scratch:
            for name, data in model.assets.items():
                assets.write(scratch, name, data)
            make = _adapted if assets.ADAPTER_CONFIG in model.assets else _whole
            module, source, revision = make(model, str(scratch))
            try:
                return module.eval(), token_ids.load(source, revision)
            except Exception as error:  # Without its files, each class of tokenizer fails in its own way.
                if needs_tokenizer:
                    raise
                log.warning("with no usable tokenizer, apps must give the tokens' kinds and start: %s", error)
                return module.eval(), None
    except ModuleNotFoundError as error:
        raise LayerfoldError(f"scoring this model needs `pip install {error.name}`") from None
    except (OSError, ValueError) as error:
        raise LayerfoldError(f"the model has no usable config, base or tokenizer: {error}") from None


def _whole(model: Model, folder: str) -> tuple[nn.Module, str, str | None]:
    """The module, and where its tokenizer is, in which revision."""
    _refuse_own_code(_causal_class(folder)[0])
    return whole_model(model.tensors, folder), folder, None


def _refuse_own_code(config: Any) -> None:
    """With a `model_type` that it knows, transformers would build its own class in silence."""
    for kind, name in (getattr(config, "auto_map", None) or {}).items():
        if kind.startswith(("AutoModel", "AutoConfig")):
            raise LayerfoldError(f"the model has its own code, {name}, which `evaluate` does not run")


def whole_model(tensors: Mapping[str, Any], folder: str, most_tokens: int | None = None) -> Any:
    """The causal language model that the config in `folder` describes, in float32.

    With `most_tokens`, it keeps only that many of the vocabulary's first tokens.
    """
    config, kind = _causal_class(folder)
    cut = _cut_vocabulary(config, most_tokens) if most_tokens else ()
    weights = {}
    for name, array in tensors.items():
        kept = as_tensor(array[:most_tokens] if array.shape[:1] in cut and not block_of(name) else array)
        weights[name] = kept.to(torch.float32 if kept.is_floating_point() else kept.dtype, copy=True)
    module, report = kind.from_pretrained(
        None, config=config, state_dict=weights, dtype=torch.float32, output_loading_info=True
    )
    if report["missing_keys"]:
        raise LayerfoldError(f"as a causal language model, the model lacks {min(report['missing_keys'])}")
    return module


def _cut_vocabulary(config: Any, most_tokens: int) -> list[tuple[int]]:
    """Returns the lengths of the tables that no longer fit."""
    cut = []
    for part in config, config.get_text_config():
        for key, value in [*vars(part).items()]:
            if isinstance(value, int) and value >= most_tokens:
                if "vocab_size" in key:
                    cut.append((value,))
                    setattr(part, key, most_tokens)
                elif key == "pad_token_id":
                    setattr(part, key, 0)
    return cut


def _adapted(model: Model, folder: str) -> tuple[nn.Module, str, str | None]:
    import peft

    adapter: Any = peft.PeftConfig.from_pretrained(folder)
    if not (source := adapter.base_model_name_or_path):
        raise LayerfoldError(f"{assets.ADAPTER_CONFIG} does not name the base model")
    if adapter.task_type not in (None, "CAUSAL_LM"):
        raise LayerfoldError(f"the adapter is for {adapter.task_type}, not for a causal language model")
    whole.check_one_base(adapter.to_dict())
    config, kind = _causal_class(source, revision := adapter.revision)
    _refuse_own_code(config)
    base = kind.from_pretrained(
        source, revision=revision, config=config, dtype=torch.float32, use_safetensors=True
    )
    # If tokens were added, PEFT saved the longer embedding beside the adapter.
    table = next(name for name, part in base.named_modules() if part is base.get_input_embeddings())
    for name, saved in model.tensors.items():
        if re.fullmatch(rf"base_model\.model\.{re.escape(table)}\.((\w+\.)?base_layer\.)?weight", name):
            base.resize_token_embeddings(len(saved), mean_resizing=False)
    has_tokenizer = "tokenizer_config.json" in model.assets
    return peft.get_peft_model(base, adapter), *((folder, None) if has_tokenizer else (source, revision))


def _causal_class(source: str, revision: str | None = None) -> tuple[Any, Any]:
    import transformers
    from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

    config = transformers.AutoConfig.from_pretrained(source, revision=revision, trust_remote_code=False)
    saved_as = (config.architectures or [config.model_type])[0]
    if saved_as in MODEL_FOR_CAUSAL_LM_MAPPING_NAMES.values():
        return _paired(config, getattr(transformers, saved_as))
    known = type(config) in transformers.MODEL_FOR_CAUSAL_LM_MAPPING
    if not known or config.is_encoder_decoder or _OTHER_TASK.search(saved_as):
        raise LayerfoldError(f"{saved_as} is not a causal language model")
    return _paired(config, transformers.MODEL_FOR_CAUSAL_LM_MAPPING[type(config)])


def _paired(config: Any, kind: Any) -> tuple[Any, Any]:
    """A checkpoint may wrap its text model, whose class takes only its own part of the config."""
    is_wrapped = kind.config_class is config.sub_configs.get("text_config")
    return config.get_text_config() if is_wrapped else config, kind
