"""A folder of users' text, and a tiny language model that can read it."""

from pydoc_data.topics import topics

from tests.kit import keyboards, tiny_gpt2

MAKERS = "maker-0", "maker-1", "maker-2"


def save_model(folder):
    tokenizer = keyboards.tokenizer_of("gpt2", topics.values(), 1000)
    module, _ = tiny_gpt2.save(folder, [*tokenizer.convert_ids_to_tokens(range(1000))])
    tokenizer.save_pretrained(folder / "model")
    return module


def save_users(folder, count=12):
    for number, text in enumerate(sorted(topics.values(), key=len)[-count:]):
        (folder / MAKERS[number % 3]).mkdir(parents=True, exist_ok=True)
        (folder / MAKERS[number % 3] / f"user {number}.txt").write_text(text[:6000])
    return folder
