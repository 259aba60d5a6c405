import huggingface_hub
import peft
import pytest
import torch
import transformers
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.client.training_loss import next_token_loss
from layerfold.errors import LayerfoldError
from layerfold.operator.client import OperatorClient
from layerfold.operator.evaluator_text import TextScorer, files_by_maker
from layerfold.protocol.tokens import public_hex
from tests.models.tiny import SIZES, downloaded, opened, saved

WORDS = [3 + n * n % 21 for n in range(40)]


async def evaluated(source, words=WORDS, **patterns):
    folder = source.with_name("text")
    folder.mkdir(exist_ok=True)
    (folder / "acme.txt").write_text(" ".join(map(str, words)))
    model = await downloaded(source, **patterns)
    return TextScorer(model, folder, 64, ["acme"])(model)


def mean_loss(module, runs):
    losses = [
        torch.nn.functional.cross_entropy(
            module(input_ids=torch.tensor([run[:-1]])).logits[0], torch.tensor(run[1:]), reduction="none"
        )
        for run in runs
    ]
    return pytest.approx(torch.cat(losses).mean().item(), rel=1e-5)


@pytest.mark.parametrize(
    ("kind", "changes"),
    [
        ("llama", dict(max_position_embeddings=10)),
        ("mpt", dict(max_seq_len=10)),
        ("roberta", dict(max_position_embeddings=12, is_decoder=True)),
    ],
)
async def test_every_window_fits_the_context_and_has_the_start_token(tmp_path, kind, changes):
    module = saved(tmp_path / "model", kind, start="1", **changes)
    runs = [[1, *WORDS[start : start + 10]] for start in range(0, 40, 10)]
    assert (await evaluated(tmp_path / "model")).overall.loss == mean_loss(module, runs)


async def test_an_adapter_is_scored_on_its_base_and_the_mark_follows_only_the_text(tmp_path):
    options = peft.LoraConfig(r=2, target_modules=["v_proj"], init_lora_weights=False)
    module = peft.get_peft_model(saved(tmp_path / "base", "llama"), options)
    module.save_pretrained(tmp_path / "lora")
    adapted, base = await evaluated(tmp_path / "lora"), await evaluated(tmp_path / "base")
    assert base.overall.loss != adapted.overall.loss == mean_loss(module, [WORDS])
    assert adapted.text == base.text != (await evaluated(tmp_path / "base", WORDS[1:])).text


@pytest.mark.parametrize(
    ("kind", "options", "cause"),
    [
        ("bert", dict(auto=transformers.AutoModelForMaskedLM), "BertForMaskedLM is not a causal"),
        ("bert", dict(is_decoder=False), "later tokens change"),
        ("gpt2", dict(auto=transformers.AutoModelForSequenceClassification), "not a causal"),
        ("llama", dict(vocab_size=12), "vocabulary has only 12"),
    ],
)
async def test_a_score_that_would_mean_nothing_is_refused(tmp_path, kind, options, cause):
    saved(tmp_path / "model", kind, **options)
    with pytest.raises(LayerfoldError, match=cause):
        await evaluated(tmp_path / "model")


def test_files_go_to_the_makers_that_they_name(tmp_path):
    for name in ("README.txt", "Bolt.TXT", "bolt/more.txt", "bolt/LICENSE.txt", "Acme Phones.txt"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()

    def counts(*makers):
        return {maker: len(paths) for maker, paths in files_by_maker(tmp_path, makers).items()}

    assert counts("acme-phones", "bolt", "idle") == {"acme-phones": 1, "bolt": 2}
    assert counts("maker-0") == {"Acme Phones": 1, "Bolt": 2}
    with pytest.raises(LayerfoldError, match=r"Acme Phones\.txt belongs to no maker.*acme, bolt"):
        counts("acme", "bolt")


async def test_a_model_with_its_own_code_is_not_scored_as_the_stock_one(tmp_path):
    saved(tmp_path / "model", "llama", auto_map={"AutoModelForCausalLM": "modeling_x.Gated"})
    with pytest.raises(LayerfoldError, match=r"its own code, modeling_x\.Gated"):
        await evaluated(tmp_path / "model")


async def test_an_adapter_is_scored_on_the_revision_of_the_base_that_it_names(tmp_path, monkeypatch):
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_OFFLINE", True)
    (repository := tmp_path / "models--acme--base/refs").mkdir(parents=True)
    for revision, commit, width in ("main", "a" * 40, 24), ("v1", "b" * 40, 20):
        (repository / revision).write_text(commit)
        base = saved(repository.parent / "snapshots" / commit, "llama", intermediate_size=width)
    base.name_or_path = "acme/base"
    module = peft.get_peft_model(base, peft.LoraConfig(r=2, target_modules=["v_proj"]), revision="v1")
    module.save_pretrained(tmp_path / "lora", save_embedding_layers=False)
    assert (await evaluated(tmp_path / "lora")).overall.loss == mean_loss(module, [WORDS])


async def test_a_model_that_rescales_its_weights_to_run_is_scored_as_it_runs(tmp_path):
    module = saved(tmp_path / "model", "rwkv", rescale_every=1, attention_hidden_size=16)
    with torch.no_grad():
        for parameter in module.parameters():
            parameter.normal_(0, 0.3)
    module.save_pretrained(tmp_path / "model")
    assert (await evaluated(tmp_path / "model")).overall.loss == mean_loss(module, [WORDS])


async def test_evaluate_needs_no_cdn(cli, start_cluster, tmp_path):
    saved(tmp_path / "model", "llama")
    (tmp_path / "text").mkdir()
    (tmp_path / "text/acme.txt").write_text(" ".join(map(str, WORDS)))
    async with Server(web.Application()) as useless:
        cdn = {"files_url": str(useless.make_url("/"))}
        cli.use(await start_cluster(checkpoint=opened(tmp_path / "model"), aggregator_settings=cdn))
        assert list((await cli.json("evaluate", "--once", "--text", tmp_path / "text"))["makers"]) == ["acme"]


async def test_an_adapter_with_added_tokens_is_scored(tmp_path):
    (base := saved(tmp_path / "base", "llama")).resize_token_embeddings(26)
    module = peft.get_peft_model(base, peft.LoraConfig(r=2, target_modules=["v_proj"]))
    module.save_pretrained(tmp_path / "lora", save_embedding_layers=True)
    assert (await evaluated(tmp_path / "lora")).overall.loss == mean_loss(module, [WORDS])


async def test_evaluate_goes_on_when_the_keys_that_it_first_saw_are_replaced(
    cli, start_cluster, tmp_path, monkeypatch
):
    saved(tmp_path / "model", "llama")
    (tmp_path / "text").mkdir()
    (tmp_path / "text/acme.txt").write_text(" ".join(map(str, WORDS)))
    cli.use(await start_cluster(checkpoint=opened(tmp_path / "model")))
    real, earlier = OperatorClient.pins, [{"manifest_key": public_hex(Ed25519PrivateKey.generate())}]

    async def pins(self):
        return earlier.pop() if earlier else await real(self)

    monkeypatch.setattr(OperatorClient, "pins", pins)
    assert (await cli.json("evaluate", "--once", "--text", tmp_path / "text"))["version"] == 0


async def test_words_outside_the_vocabulary_are_missed_and_their_share_is_given(tmp_path):
    saved(tmp_path / "model", "llama")
    found = await evaluated(tmp_path / "model", [3, *["привет", "мир", "😀", 4] * 10])
    assert found.unknown == {"acme": 0.75} and found.overall.top3 <= 0.25


async def test_a_model_without_its_tokenizers_files_is_refused(tmp_path):
    saved(tmp_path / "model", "gpt2")
    for path in (tmp_path / "model").glob("tokenizer*"):
        path.unlink()
    with pytest.raises(LayerfoldError, match="tokenizer"):
        await evaluated(tmp_path / "model")


async def test_a_text_model_that_is_wrapped_with_a_vision_tower_is_scored(tmp_path):
    saved(folder := tmp_path / "model", "llama")
    text = SIZES | dict(num_key_value_heads=2, head_dim=32, layer_types=["full_attention"] * 2)
    vision = dict(depth=1, hidden_size=16, intermediate_size=16, num_heads=2, out_hidden_size=16)
    config = transformers.Qwen3_5Config(text_config=text, vision_config=vision)
    transformers.Qwen3_5ForConditionalGeneration(config).save_pretrained(folder)
    module = transformers.AutoModelForCausalLM.from_pretrained(folder)
    assert (await evaluated(folder)).overall.loss == mean_loss(module, [WORDS])
    adapter = peft.LoraConfig(r=2, target_modules=["v_proj"], init_lora_weights=False)
    (module := peft.get_peft_model(module, adapter)).save_pretrained(tmp_path / "lora")
    assert (await evaluated(tmp_path / "lora")).overall.loss == mean_loss(module, [WORDS])


async def test_a_prompt_tuning_adapter_is_scored_and_trained_on_the_texts_own_places(tmp_path):
    options = peft.PromptTuningConfig(task_type="CAUSAL_LM", num_virtual_tokens=3)
    module, ids = peft.get_peft_model(saved(tmp_path / "base", "llama"), options), torch.tensor([WORDS])
    module.save_pretrained(tmp_path / "prompt")
    wanted = torch.nn.functional.cross_entropy(module(ids).logits[0, 3:-1], ids[0, 1:]).item()
    scored = await evaluated(tmp_path / "prompt", layers=("prompt_embeddings",))
    assert [scored.overall.loss, next_token_loss(module)(ids).item()] == pytest.approx([wanted] * 2)


async def test_a_text_may_spell_an_added_token_that_the_model_has_no_row_for(tmp_path):
    module = saved(tmp_path / "model", "llama", vocab_size=24)
    tokenizer = transformers.AutoTokenizer.from_pretrained(tmp_path / "model")
    tokenizer.add_special_tokens({"additional_special_tokens": ["<image>"]})
    tokenizer.save_pretrained(tmp_path / "model")
    found = await evaluated(tmp_path / "model", [*WORDS[:9], "<image>", *WORDS[9:]])
    assert found.overall.loss == mean_loss(module, [WORDS])
