"""Types a text key by key into the phone library, and times each suggestion on one core.

    taskset -c 0 python -m benchmarks.suggestions model.onnx TEXT [--plain CHECKPOINT]

`layerfold runnable VERSION --out model.onnx` writes the model. With `--plain`, it also times what ONNX
Runtime makes of that checkpoint by itself: one pass over such a context, which gives tokens and no words.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.phone_task import BUILD, RUNTIME

WORD = re.compile(r"(?<= )[^\W\d_]+(?:['’-][^\W\d_]+)*")
CONTEXT_TOKENS = 48


def suggested(model, texts):
    """An answer for each text, and then what the process cost."""
    given = "".join(f"{text}\0" for text in texts).encode()
    printed = subprocess.check_output([BUILD / "layerfold-suggest", RUNTIME, model], input=given)
    *answers, costs = map(json.loads, printed.splitlines())
    return answers, costs


def timed(seconds):
    median, most = 1000 * np.percentile(seconds, [50, 99])
    return f"{median:.1f} ms at the median, {most:.0f} ms at 99% ({len(seconds):,} calls)"


def in_library(model, text):
    words = list(WORD.finditer(text))
    answers, costs = suggested(model, [text[:end] for end in range(len(text))])
    seconds = np.array([each["seconds"] for each in answers])
    print(f"{model.stat().st_size / 1e6:.1f} MB, {costs['peak_bytes'] / 1e6:.0f} MB at the peak,", end=" ")
    print(f"and {costs['seconds'] - seconds.sum():.1f} s to load")
    print("After each key:", timed(seconds))
    print("  of those, after a space:", timed(seconds[[word.start() for word in words]]))
    whole, _ = suggested(model, [text[: word.start()] for word in words])
    print("After each whole word, with no call between:", timed([each["seconds"] for each in whole]))
    cold, _ = suggested(model, [each for word in words[::5] for each in ("\n", text[: word.start()])])
    print("With nothing cached:", timed([each["seconds"] for each in cold[1::2]]))
    for typed in range(3):
        found = [word[0] in answers[word.start() + typed]["words"] for word in words if word[0][typed:]]
        print(f"The word is among the three after {typed} letters: {np.mean(found):.1%}")


def plainly(checkpoint, text):
    import torch
    import transformers
    from onnxruntime import quantization

    from layerfold.kit.reference import onnxruntime

    class Last(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.model = transformers.AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.float32)

        def forward(self, tokens):
            return self.model(input_ids=tokens, use_cache=False, logits_to_keep=1).logits

    tokens = transformers.AutoTokenizer.from_pretrained(checkpoint)(text).input_ids
    contexts = np.lib.stride_tricks.sliding_window_view(tokens, CONTEXT_TOKENS)[:, None].copy()
    options, exact = onnxruntime.SessionOptions(), None
    options.intra_op_num_threads = 1
    with tempfile.TemporaryDirectory() as folder:
        full, small = Path(folder, "float32.onnx"), Path(folder, "quantize_dynamic.onnx")
        program = torch.onnx.export(Last().eval(), (torch.from_numpy(contexts[0]),), verbose=False)
        proto = program.model_proto
        del proto.graph.value_info[:]
        full.write_bytes(proto.SerializeToString())
        quantization.quantize_dynamic(full, small, per_channel=True)
        for path in full, small:
            session, seconds, choices = onnxruntime.InferenceSession(path, options), [], []
            for context in contexts:
                began = time.perf_counter()
                choices.append(session.run(None, {"tokens": context})[0].argmax())
                seconds.append(time.perf_counter() - began)
            same = np.mean(np.equal(choices, exact := exact or choices))
            print(
                f"Plain {path.stem}: {path.stat().st_size / 1e6:.1f} MB, {same:.1%} the same,", timed(seconds)
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("text", type=Path)
    parser.add_argument("--keys", type=int, default=1500)
    parser.add_argument("--plain", metavar="CHECKPOINT")
    given = parser.parse_args()
    typed = " ".join(given.text.read_text().split())[: given.keys]
    in_library(given.model, typed)
    if given.plain:
        plainly(given.plain, typed)
