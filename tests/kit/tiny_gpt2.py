"""A GPT-2 of eleven words, saved as a checkpoint."""

import tokenizers
import torch
import transformers

from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint

WORDS = ["<end>", *"the cat sat on a mat and then it slept".split()]  # noqa: SIM905


def save(tmp_path, vocabulary=WORDS):
    torch.manual_seed(0)
    shape = transformers.GPT2Config(
        vocab_size=len(vocabulary),
        n_positions=256,
        n_embd=16,
        n_layer=3,
        n_head=2,
        bos_token_id=0,
        eos_token_id=0,
    )
    model = transformers.GPT2LMHeadModel(shape).eval()
    model.save_pretrained(tmp_path / "model")
    words = tokenizers.Tokenizer(
        tokenizers.models.WordLevel({word: i for i, word in enumerate(vocabulary)}, "<end>")
    )
    words.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=words, eos_token="<end>")
    tokenizer.save_pretrained(tmp_path / "model")
    return model, open_checkpoint(str(tmp_path / "model"), Patterns(), {})
