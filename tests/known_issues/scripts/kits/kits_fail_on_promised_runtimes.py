"""On the oldest ONNX Runtime that the library promises to take, no phone can train a Llama.

Needs `make phone`, the `kit` extra, and pip with an index, from which it fetches that runtime's wheel. The
release comes from trainer.h. The control uses the checkout's own runtime.
"""

from tests.known_issues.rigs.public import (
    CONTROL,
    RUNTIME,
    Bug,
    Rig,
    older_runtime,
    oldest_runtime_promised,
    run,
    saved,
    tiny,
    word_tokenizer,
)


async def case(folder):
    runtime = str(RUNTIME) if CONTROL else await older_runtime(folder, oldest_runtime_promised())
    tokenizer, _ = word_tokenizer()
    texts = [{"name": str(n), "tokens": [*range(2, 60), 0]} for n in range(10)]
    async with Rig(folder) as rig:
        await rig.init(saved(folder / "model", tiny(len(tokenizer)), tokenizer))
        await rig.cli("kit")
        turn = await rig.native(texts=texts, runtime=runtime)
    name = runtime.rpartition("/")[2]
    if turn["status"] in ("unusable", "runtime"):
        raise Bug(f"`kit` passed, and with {name} the turn is {turn['status']}: {turn['message']}")
    assert turn["status"] == "ok", turn
    return f"with {name} the turn has a receipt"


run(case)
