"""The phone library's tokens against Hugging Face's, for real checkpoints: real_tokenizers.py TEXT MODEL...

With `onnxruntime-extensions` and `pytorch-tokenizers` installed, `--rivals` tries those in its place.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import transformers

from layerfold.kit.tokenizer import portable
from tests.kit.keyboards import SCRIPTS
from tests.kit.native import BUILD


def ours(model, tokenizer, texts):
    with tempfile.TemporaryDirectory() as folder:
        for name, data in portable(tokenizer, ())._asdict().items():
            Path(folder, name).write_bytes(data)
        command, began = [BUILD / "layerfold-tokenize", f"{folder}/rules", f"{folder}/pieces"], time.time()
        printed = subprocess.check_output(command, input=b"".join(text.encode() + b"\xff" for text in texts))
    print(f"  {sum(map(len, texts)):,} characters in {time.time() - began:.2f} s, with the load")
    return [json.loads(line)["tokens"] for line in printed.splitlines()]


def metas(model, tokenizer, texts):
    from pytorch_tokenizers.pytorch_tokenizers_cpp import HFTokenizer

    (own := HFTokenizer()).load(f"{model}/tokenizer.json")
    return [own.encode(text, 0, 0) for text in texts]


def extensions(model, tokenizer, texts):
    from onnxruntime_extensions.pp_api import Tokenizer

    return list(map(Tokenizer(model).tokenize, texts))


path, *models = (each for each in sys.argv[1:] if each != "--rivals")
rng, characters = random.Random(0), "".join(SCRIPTS).replace("\0", "")
groups = {
    "lines of text": Path(path).read_text().splitlines(),
    "lines in many scripts": [each.replace("\0", "") for each in SCRIPTS],
    "random mixtures": ["".join(rng.choices(characters, k=20)) for _ in range(5000)],
}
for model in models:
    tokenizer = transformers.AutoTokenizer.from_pretrained(model)
    for library in (metas, extensions) if "--rivals" in sys.argv else (ours,):
        for name, texts in groups.items():
            wanted = tokenizer(texts, add_special_tokens=False).input_ids
            pairs = zip(library(model, tokenizer, texts), wanted, strict=True)
            print(model, library.__name__, f"{sum(a != b for a, b in pairs)} of {len(texts)} {name} differ")
