"""The words for a text depend on what the keyboard was asked before. It downloads pythia-70m, and needs `make phone`.

A text is typed key by key. The keys whose words were nearly tied are then asked again, with nothing cached.
With --control, the same keys are typed again in the same order.
"""

import random

from tests.known_issues.rigs.keyboard import CONTROL, WORDS, Bug, run, runnable, say, suggestions


async def case(folder):
    file = await runnable(folder, "EleutherAI/pythia-70m")
    draw = random.Random(0)
    whole = " ".join(draw.choice(WORDS) for _ in range(60 if CONTROL else 200))
    texts = [whole[max(0, end - 400) : end] for end in range(1, len(whole))]
    first = dict(zip(texts, await suggestions(file, texts)))

    def gap(text):
        chances = first[text]["chances"]
        return min((one / other for one, other in zip(chances, chances[1:])), default=9)

    if CONTROL:
        again = await suggestions(file, texts)
    else:
        texts = sorted(texts, key=gap)[:100]
        again = (await suggestions(file, [one for text in texts for one in ("Zebra z", text)]))[1::2]
    other = [(text, its["words"]) for text, its in zip(texts, again) if its["words"] != first[text]["words"]]
    for text, words in other:
        say(repr(text[-20:]), first[text]["words"], words)
    if other:
        raise Bug(
            f"{len(other)} of {len(first)} keys gave other words, or another order, when asked afresh. None should"
        )
    return f"all {len(texts)} texts gave the same words again"


run(case)
