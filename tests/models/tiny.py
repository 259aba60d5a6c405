"""Small transformers models and a tokenizer of one token a word."""

import tokenizers
import torch
import transformers

from layerfold.client import Model
from layerfold.errors import Missing
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator.export import export
from layerfold.operator.initialise import write_version_0

SIZES = dict(vocab_size=24, hidden_size=16, intermediate_size=20, num_attention_heads=2, num_hidden_layers=2)
TOKENS = torch.tensor([[3, 11, 4, 17, 5, 9, 20, 6]])


class Files(dict):
    async def put(self, blobs, storage):
        self.update(blobs)

    async def fetch(self, name):
        if name not in self:
            raise Missing(name)
        return self[name]


def saved(folder, kind, auto=transformers.AutoModelForCausalLM, start="", **changes):
    torch.manual_seed(0)
    ids = dict(pad_token_id=0, bos_token_id=1, eos_token_id=2)
    module = auto.from_config(transformers.AutoConfig.for_model(kind, **SIZES | ids | changes))
    module.save_pretrained(folder)
    core = tokenizers.Tokenizer(tokenizers.models.WordLevel({str(n): n for n in range(24)}, "0"))
    core.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    if start:
        marks = [(start, int(start))]
        core.post_processor = tokenizers.processors.TemplateProcessing(f"{start} $A", special_tokens=marks)
    transformers.PreTrainedTokenizerFast(tokenizer_object=core).save_pretrained(folder)
    return type(module).from_pretrained(folder)


def tokenizer_with(pieces):
    """Its first token stands for whatever these cannot spell."""
    core = tokenizers.Tokenizer(tokenizers.models.Unigram([(each, -1) for each in ("<unk>", *pieces)], 0))
    core.pre_tokenizer, core.decoder = tokenizers.pre_tokenizers.Metaspace(), tokenizers.decoders.Metaspace()
    return transformers.PreTrainedTokenizerFast(tokenizer_object=core)


def opened(source, more_files=(), **patterns):
    return open_checkpoint(str(source), Patterns(**patterns), {}, more_files)


async def downloaded(source, **patterns):
    checkpoint = opened(source, **patterns)
    return Model(await write_version_0(Files(), None, checkpoint), checkpoint.tensors, checkpoint.assets)


async def exported(checkpoint, folder):
    files = Files()
    await export(await write_version_0(files, None, checkpoint), files.fetch, folder)
    return folder
