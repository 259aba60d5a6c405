"""Turns text files into batches for a Hugging Face causal language model."""

from collections.abc import Iterable
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

from layerfold.errors import LayerfoldError


def text_files(folder: Path) -> list[Path]:
    """Every .txt file in or below `folder`, leaving out hidden ones."""
    if not folder.is_dir():
        raise LayerfoldError(f"{folder} is not a folder")
    found = [
        path
        for path in sorted(folder.rglob("*.[tT][xX][tT]"))
        if path.is_file() and not any(part.startswith(".") for part in path.relative_to(folder).parts)
    ]
    if not found:
        raise LayerfoldError(f"{folder} has no .txt file")
    return found


def read_tokens(paths: Iterable[Path], tokenizer: Any) -> Tensor:
    """The files' tokens end to end, each file followed by the tokenizer's end-of-text token."""
    tokens: list[int] = []
    for path in paths:
        try:
            text = path.read_text(encoding="utf-8-sig").strip()
        except (OSError, UnicodeDecodeError) as error:
            raise LayerfoldError(f"cannot read {path} as UTF-8 text: {error}") from None
        if "\0" in text:
            raise LayerfoldError(f"{path} holds NUL characters: save it as UTF-8, not UTF-16")
        if text:
            tokens += tokenizer(text, add_special_tokens=False, verbose=False).input_ids
            tokens += [] if tokenizer.eos_token_id is None else [tokenizer.eos_token_id]
    return torch.tensor(tokens, dtype=torch.int64)


def windows(tokens: Tensor, length: int) -> list[Tensor]:
    """Runs of `length` + 1 tokens that predict each token but the first once. The last may be shorter."""
    return [tokens[start : start + length + 1] for start in range(0, len(tokens) - 1, length)]
