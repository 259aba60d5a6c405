"""Packs a model and the large text into a folder of under 50 MB.

python prepare.py quarter|standin|pythia DATA
"""

import io
import lzma
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch

from benchmarks.study import corpora, subjects
from benchmarks.study.text import Text


def pack(folder, arrays):
    def one(name):
        options = [{"id": lzma.FILTER_LZMA2, "preset": 6, "lc": 3, "lp": 1, "pb": 1, "dict_size": 1 << 25}]
        (folder / f"tokens-{name}.xz").write_bytes(
            lzma.compress(arrays[name].astype(np.int16).tobytes(), filters=options)
        )

    folder.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor() as pool:
        list(pool.map(one, arrays))


def quarter(data):
    """The weights and the held-out text of `learning_variants.py`, so that the two can be compared."""
    text, module = Text("quarter", "large", 32, 0), subjects.load("quarter").module
    pack(data, dict(enumerate(text._streams)) | {"held_out": text.held_out(256)})
    embedding = torch.cat([module.embedding.weight, module.positions.weight]).detach()
    torch.save((flat_weights(module), embedding), data / "weights.pt")


def flat_weights(module, of=torch.detach):
    def flat(*tensors):
        return torch.cat([of(each).flatten() for each in tensors])

    blocks = [
        flat(
            *(each.weight for each in (b.attention_in, b.attention_out, b.mlp_in, b.mlp_out)),
            *b.attention_norm.parameters(),
            *b.mlp_norm.parameters(),
        )
        for b in module.blocks
    ]
    head = module.head
    return [torch.stack(blocks), flat(head.words.weight, *head.norm.parameters(), head.words.bias)[None]]


def standin(data):
    text, generic = Text("standin", "large", 32, 0), subjects._encode("standin", corpora.generic_text())
    pack(data, dict(enumerate(text._streams)) | {"held_out": text.held_out(512), "generic": generic})


def pythia(data):
    """Weights are rounded to 8 bits or fewer and three fifths of the text are left out, so that all fits."""
    text, module = Text("pythia-70m", "large", 32, 0), subjects.load("pythia-70m").module
    streams = {i: each[np.arange(len(each)) // 4096 % 5 < 2] for i, each in enumerate(text._streams)}
    kept = np.r_[
        0, 1 + np.argsort(-np.bincount(np.concatenate(list(streams.values())))[1:], kind="stable")[:16383]
    ]
    numbers = np.zeros(65536, np.int16)
    numbers[kept] = np.arange(len(kept))
    pack(data, {name: numbers[each] for name, each in (streams | {"held_out": text.held_out(512)}).items()})
    blocks, arrays = module.gpt_neox.layers, {}
    maps = [
        (b.attention.query_key_value, b.attention.dense, b.mlp.dense_h_to_4h, b.mlp.dense_4h_to_h)
        for b in blocks
    ]

    def flat(tensors):
        return np.concatenate([each.detach().numpy() for each in tensors])

    found = {
        name: np.stack([flat([each[i].weight]) for each in maps])
        for i, name in enumerate(("qkv", "out", "up", "down"))
    }
    words = flat([module.get_output_embeddings().weight])[kept]
    found |= {
        "words": (words - words.mean(0))[None],
        "embedding": flat([module.gpt_neox.embed_in.weight])[kept],
    }
    for name, x in found.items():
        columns = np.sqrt((x**2).mean(-2, keepdims=True))
        x = x / columns
        levels = {"qkv": 40, "embedding": 8}.get(name, 16)
        rows = np.maximum(
            np.sqrt((x**2).mean(-1, keepdims=True)) / levels, np.abs(x).max(-1, keepdims=True) / 127
        )
        arrays |= {name: np.rint(x / rows).astype(np.int8), f"{name}.rows": rows, f"{name}.columns": columns}
    arrays["vec"] = np.stack(
        [
            flat(
                [
                    *b.input_layernorm.parameters(),
                    *b.post_attention_layernorm.parameters(),
                    *(each.bias for each in own),
                ]
            )
            for b, own in zip(blocks, maps, strict=True)
        ]
    )
    np.savez(
        file := io.BytesIO(), head_vec=flat(module.gpt_neox.final_layer_norm.parameters())[None], **arrays
    )
    (data / "weights.xz").write_bytes(lzma.compress(file.getvalue(), preset=0))


if __name__ == "__main__":
    {"quarter": quarter, "standin": standin, "pythia": pythia}[sys.argv[1]](Path(sys.argv[2]))
