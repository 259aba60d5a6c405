"""Takes a tiny model of every causal architecture in transformers from `init` to `export` and `evaluate`.

python benchmarks/architectures.py [--workers 4] [--out results.json] [MODEL_TYPE ...]

Each model is saved and loaded by transformers, which is the judge of what its file means. One that
transformers itself cannot shrink, reload or train on a CPU is counted as not built.
"""

import argparse
import asyncio
import json
import multiprocessing
import tempfile
import warnings
from collections import Counter
from pathlib import Path

import tokenizers
import torch
import transformers
from msgspec.structs import replace
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

from layerfold.client import Model
from layerfold.client.training import Trainer
from layerfold.client.training_names import Binding
from layerfold.errors import LayerfoldError
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator import loadable
from layerfold.operator.export import export
from layerfold.operator.initialise import write_version_0
from layerfold.protocol import weights

WORDS, CONTEXT, RATE = 96, 64, 0.5
MOST_PARAMETERS = 60_000_000
SMALL = {
    WORDS: "vocab_size vocab_size_per_layer_input",
    CONTEXT: "max_position_embeddings n_positions max_seq_len max_target_positions",
    32: "hidden_size d_model n_embd emb_dim embedding_size word_embed_proj_dim input_embedding_size "
    "output_embedding_size attention_hidden_size lru_width",
    48: "intermediate_size ffn_dim d_ff dff n_inner d_inner decoder_ffn_dim encoder_ffn_dim ffn_hidden_size "
    "intermediate_size_mlp dense_intermediate_size shared_intermediate_size",
    16: "moe_intermediate_size shared_expert_intermediate_size kv_lora_rank q_lora_rank "
    "expert_ffn_hidden_size",
    4: "num_attention_heads n_head n_heads num_heads num_key_value_heads decoder_attention_heads "
    "encoder_attention_heads num_experts num_local_experts n_routed_experts moe_num_experts rotary_dim",
    2: "num_experts_per_tok moe_k moe_topk",
    1: "n_group topk_group first_k_dense_replace",
}
HEADS = {8: "head_dim d_head qk_rope_head_dim qk_nope_head_dim v_head_dim"}
DEPTH = {4: "num_hidden_layers n_layer n_layers num_layers decoder_layers encoder_layers"}
WIDE = {256: "hidden_size"}
_INKLING2 = {"unpadded_vocab_size": WORDS, "swa_head_dim": 8, "n_layers_per_attn_res_block": 2}
_INKLING2 |= {"swa_num_attention_heads": 4, "swa_num_key_value_heads": 4}
SPECIAL = {
    "dbrx": {
        "attn_config": {"kv_n_heads": 4, "rope_theta": 1e4, "clip_qkv": 8.0},
        "ffn_config": {"hidden_size": 32, "ffn_hidden_size": 32},
    },
    "dots1": {"n_shared_experts": 1},
    "inkling2_loop_text": _INKLING2,
    "inkling2_text": _INKLING2,
    "kimi_linear": {"num_experts_per_token": 2},
    "lfm2_moe": {"layer_types": ["conv", "full_attention"] * 2, "num_hidden_layers": 4},
    "mamba2": {"num_heads": 8, "head_dim": 8, "n_groups": 1},
    "mimo_v2_flash": {"num_key_value_heads": 2},
    "reformer": {"axial_pos_embds": False, "attn_layers": ["local"] * 2},
    "xmod": {"default_language": "en_XX"},
    "zamba": {"attention_hidden_size": 64, "attention_head_dim": 16},
    "zamba2": {"attention_hidden_size": 64, "attention_head_dim": 16, "mamba_headdim": 8},
    "zaya": {"num_experts_per_tok": 1},
}
LETTERS = [chr(33 + n) for n in range(94)]
"""One token each, in the byte-level tokenizers that some architectures insist on too."""


class Files(dict):
    async def put(self, blobs, storage):
        self.update(blobs)

    async def fetch(self, name):
        return self[name]


def shrunk(config, tables):
    """Arguments for a small config. What is derived from them is left for the config to derive again."""
    given, changes = config.to_dict(), {}
    for table in tables:
        changes |= {name: size for size, names in table.items() for name in names.split() if name in given}
    changes = {name: size for name, size in changes.items() if not isinstance(given[name], list)}
    ids = [name for name in given if name.endswith("_token_id") and isinstance(given[name], int | list)]
    changes |= {name: 1 for name in ids if name.startswith(("pad", "bos", "eos", "decoder"))}
    for name in config.sub_configs:
        if isinstance(part := getattr(config, name, None), transformers.PreTrainedConfig):
            changes[name] = shrunk(part, tables) | (
                {"model_type": part.model_type} if part.model_type else {}
            )
    return changes | ({"is_decoder": True} if "is_decoder" in given else {})


def loss_of(module):
    def loss(tokens):
        logits = module(input_ids=tokens[:, :-1], use_cache=False).logits
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1).float(), tokens[:, 1:].flatten())

    return loss


def build(kind, folder, batch):
    """The first way of shrinking that gives a model which transformers can reload and differentiate."""
    for tables in ([SMALL, HEADS, DEPTH], [SMALL, DEPTH], [SMALL, HEADS], [SMALL, DEPTH, WIDE], [SMALL]):
        try:
            sizes = shrunk(transformers.AutoConfig.for_model(kind), tables) | SPECIAL.get(kind, {})
            config = transformers.AutoConfig.for_model(kind, **sizes)
            with torch.device("meta"):
                size = transformers.AutoModelForCausalLM.from_config(config).num_parameters()
            if size > MOST_PARAMETERS:
                raise ValueError(f"{size:,} parameters")
            module = transformers.AutoModelForCausalLM.from_config(config, dtype=torch.float32)
            module.save_pretrained(folder)
            module, report = type(module).from_pretrained(folder, output_loading_info=True)
            if report["missing_keys"]:
                raise ValueError(f"its own file lacks {min(report['missing_keys'])}")
            loss_of(module)(batch).backward()
            return module
        except Exception as error:
            cause = error
    raise NotImplementedError(cause)


async def round_trip(reference, folder, batch):
    """One step on every layer must come out of the export as plain SGD on transformers' own module."""
    checkpoint, files = open_checkpoint(str(folder / "in"), Patterns(), {}), Files()
    checkpoint, told = loadable.checked(checkpoint, may_freeze=True)
    assert not told, told
    checkpoint.check(1)
    manifest, layout = await write_version_0(files, None, checkpoint), checkpoint.layout
    module = type(reference).from_pretrained(folder / "in")
    trainer = Trainer(module, layout, loss_of(module), rate=RATE)
    buffers = Binding(module, layout).buffers
    assert not buffers, f"private rounds would be refused for {buffers}"
    for parameter in module.parameters():
        parameter.detach().add_(1)
    trainer.load(checkpoint.tensors)
    torch.testing.assert_close(module.state_dict(), reference.state_dict(), rtol=0, atol=0)

    names = {parameter: name for name, parameter in module.named_parameters()}
    start = dict(reference.named_parameters())
    trained = {names[each]: index for index, layer in enumerate(trainer.parameters) for each in layer}
    deltas = trainer.train([batch], range(len(layout.layers)))  # It raises if the loss skips one.
    layers = list(manifest.layers)
    for index, delta in deltas.items():
        layer = layout.layers[index]
        layers[index], blobs = weights.encode_layer(1, layer, weights.join(layer, checkpoint.tensors) + delta)
        files.update(blobs)
    await export(replace(manifest, layers=tuple(layers)), files.fetch, folder / "out")
    for name, got in type(reference).from_pretrained(folder / "out").named_parameters():
        moves = name in trained and start[name].grad is not None
        wanted = start[name] - RATE * start[name].grad if moves else start[name]
        torch.testing.assert_close(got, wanted, msg=f"{name} is not one SGD step on")

    head, embedding = module.get_output_embeddings(), module.get_input_embeddings()
    if head is not None and head.weight is not embedding.weight:
        assert names[head.weight] in trained, f"the untied head {names[head.weight]} is frozen"
    ran = []
    for index, block in trainer.blocks().items():
        block.register_forward_pre_hook(lambda *_, index=index: ran.append(index))
    loss_of(module)(batch)
    assert (first := list(dict.fromkeys(ran))) == sorted(first), f"layers ran in the order {first}"
    return Model(manifest, checkpoint.tensors, checkpoint.assets)


def evaluate(reference, model, folder):
    from layerfold.operator.evaluator_text import TextScorer

    (folder / "text").mkdir()
    (folder / "text/a.txt").write_text("".join(LETTERS[3 + n % 50] for n in range(600)))
    loss = TextScorer(model, folder / "text", 1, ["a"])(model).overall.loss
    # The first window: a little under the context, the context, or the longest where there is no limit.
    runs = (3 + torch.arange(length + 1)[None] % 50 for length in (CONTEXT - 3, CONTEXT, 256))
    assert any(abs(loss - loss_of(reference)(run)) < 1e-5 for run in runs), f"{loss} is not its loss"


def check(kind):
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity(50)
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    torch.manual_seed(0)
    batch, step = torch.randint(3, WORDS, (2, 13)), "train"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        try:
            reference = build(kind, folder / "in", batch)
        except NotImplementedError as error:
            return kind, "not built", " ".join(str(error).split())[:200]
        words = tokenizers.Tokenizer(tokenizers.models.BPE({each: n for n, each in enumerate(LETTERS)}, []))
        transformers.PreTrainedTokenizerFast(tokenizer_object=words).save_pretrained(folder / "in")
        try:
            model = asyncio.run(round_trip(reference, folder, batch))
            step = "evaluate"
            evaluate(reference, model, folder)
        except Exception as error:
            verdict = "refused" if isinstance(error, LayerfoldError) else "WRONG"
            return kind, f"{step} {verdict}", " ".join(f"{type(error).__name__}: {error}".split())[:300]
    return kind, "right", ""


def report(results, out):
    if out:
        whole = {"transformers": transformers.__version__, "results": results}
        out.write_text(json.dumps(whole, indent=1, sort_keys=True) + "\n")
    counts = Counter(result.partition(":")[0] for result in results.values())
    print(json.dumps(counts))
    raise SystemExit(any("WRONG" in verdict for verdict in counts))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=sorted(MODEL_FOR_CAUSAL_LM_MAPPING_NAMES))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--out", type=Path, help="a JSON file for every architecture's result")
    options, results = parser.parse_args(), {}
    with multiprocessing.get_context("spawn").Pool(options.workers) as pool:
        for kind, verdict, cause in pool.imap_unordered(check, options.kinds):
            results[kind] = f"{verdict}: {cause}" if cause else verdict
            if cause:
                print(kind, results[kind], flush=True)
    report(results, options.out)


if __name__ == "__main__":
    main()
