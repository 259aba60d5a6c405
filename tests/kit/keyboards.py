"""Small tokenizers of each family, and tiny models that have learned a few sentences."""

import functools
import json
import random

import torch
import transformers
from tokenizers import Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors, trainers

SCRIPTS = [
    "Hello world, I don't think it's 12345 o'clock in the well-known town.",
    "  two  spaces\n\nand\ttabs  \r\n",
    "Grüße aus Köln, größer als gestern. Cafe\u0301 Việt Nam ơi",
    "Привет, как дела? Καλημέρα κόσμε",
    "مرحبا بالعالم ١٢٣ می\u200cخواهم שָׁלוֹם עולם",
    "नमस्ते दुनिया क़िला தமிழ் மொழி",
    "你好，世界。今日は晴れ สวัสดีครับ 안녕하세요 세계",
    "👩\u200d👩\u200d👧 ok 😀 I’m\u00a0here\u3000ﬁne ½ <end> \0",
]
SENTENCES = {
    "see you tomorrow.": 8,
    "see you tonight.": 4,
    "see you later.": 2,
    "see you there, my well-known friend.": 1,
    "I don't know.": 2,
    "Grüße aus Köln.": 2,
    "как дела?": 2,
}
"""And how often each is typed."""
_LLAMA_3 = (
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*"
    r"|\s*[\r\n]+|\s+(?!\S)|\s+"
)
FAMILIES = "gpt2", "smollm", "neox", "llama3", "llama2", "unigram"


def tokenizer_of(family, texts, size):
    bytes_only = functools.partial(pre_tokenizers.ByteLevel, add_prefix_space=False)
    options = {"vocab_size": size, "special_tokens": ["<end>"], "show_progress": False}
    if family in ("llama2", "unigram"):
        options["special_tokens"] += ["<unk>", "<s>"]
        made = Tokenizer(models.BPE(unk_token="<unk>"))
        made.pre_tokenizer, made.decoder = pre_tokenizers.Metaspace(), decoders.Metaspace()
        made.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 2)])
        made.normalizer = normalizers.NFKC()
        trainer = trainers.BpeTrainer(**options)
    else:
        made = Tokenizer(models.BPE(ignore_merges=family == "llama3"))
        made.decoder = decoders.ByteLevel()
        first = {
            "smollm": [pre_tokenizers.Digits(individual_digits=True)],
            "llama3": [pre_tokenizers.Split(Regex(_LLAMA_3), "isolated")],
        }.get(family, [])
        made.pre_tokenizer = pre_tokenizers.Sequence([*first, bytes_only(use_regex=family != "llama3")])
        trainer = trainers.BpeTrainer(initial_alphabet=pre_tokenizers.ByteLevel.alphabet(), **options)
    made.train_from_iterator(texts, trainer)
    if family == "neox":
        made.normalizer = normalizers.NFC()
        made.add_tokens(["  ", "    "])
    if family == "unigram":  # Its own trainer gives other pieces each time.
        pieces, rng = sorted(made.get_vocab(), key=made.token_to_id), random.Random(0)
        made.model = models.Unigram([(piece, -rng.randrange(4000, 12_000) / 1024) for piece in pieces], 1)
    if family == "llama2":
        made = _with_bytes(made)
    return transformers.PreTrainedTokenizerFast(tokenizer_object=made, eos_token="<end>")


def _with_bytes(trained):
    """As Llama 2's was first converted: no cuts at all, and a token for each byte."""
    whole = json.loads(trained.to_str())
    vocabulary = whole["model"]["vocab"]
    vocabulary |= {f"<0x{byte:02X}>": len(vocabulary) + byte for byte in range(256)}
    whole["model"] |= {"byte_fallback": True, "fuse_unk": True}
    made = Tokenizer.from_str(json.dumps(whole | {"pre_tokenizer": None}))
    made.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    steps = decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse(), decoders.Strip(" ", 1, 0)
    made.decoder = decoders.Sequence(list(steps))
    return made


def learned(family="gpt2"):
    """A model and its tokenizer, which is so small that most words take several tokens."""
    typed = [sentence for sentence, count in SENTENCES.items() for _ in range(count)]
    tokenizer = tokenizer_of(family, typed, 280 if family == "gpt2" else 60)
    torch.manual_seed(0)
    sizes = {
        "vocab_size": len(tokenizer),
        "hidden_size": 48,
        "num_hidden_layers": 2,
        "num_attention_heads": 2,
    }
    sizes |= {"max_position_embeddings": 64, "bos_token_id": 0, "eos_token_id": 0}
    if family == "gpt2":
        config = transformers.GPT2Config(**sizes)
    else:
        config = transformers.LlamaConfig(**sizes, intermediate_size=64, num_key_value_heads=1)
    model = transformers.AutoModelForCausalLM.from_config(config).eval()
    start = [0] * (family == "gpt2")
    batch = torch.tensor([(start + tokenizer(each).input_ids + [0] * 32)[:32] for each in typed])
    optimiser = torch.optim.Adam(model.parameters(), 5e-3)
    for _ in range(120):
        optimiser.zero_grad()
        model(input_ids=batch, labels=batch).loss.backward()
        optimiser.step()
    return model, tokenizer
