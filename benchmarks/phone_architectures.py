"""Takes a tiny model of every causal architecture through a kit and the phone library, against the `Trainer`.

python -m benchmarks.phone_architectures [--workers 4] [--seconds 120] [--out results.json] [MODEL_TYPE ...]
"""

import argparse
import multiprocessing
import signal
import tempfile
import warnings
from functools import partial
from pathlib import Path

import torch
import transformers
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

from benchmarks import architectures
from benchmarks.phone_task import Task, deltas_in, distance, hub_version
from layerfold.kit.making import MOST_ERROR
from layerfold.kit.plan import Unsupported
from layerfold.protocol.messages import Profile


class OutOfTime(BaseException):
    """No `Exception`, which the exporter would catch."""


def give_up(*_):
    raise OutOfTime


def error_of(kind, folder):
    """Three steps on every layer, on text that the kit was neither traced nor checked with."""
    torch.manual_seed(0)
    batches = [torch.randint(architectures.WORDS, (1, length)) for length in (13, 5, 13)]
    module = architectures.build(kind, folder / "built", batches[0])
    for parameter in module.parameters():
        if (
            parameter.dim() == 2 and not parameter.any()
        ):  # A router of zeros ties its experts, and any is right.
            parameter.data.normal_(0, 0.02)
    version = hub_version(module, folder, window=12)
    task = Task(version.invitation(rate=0.01), Profile(1024), batches, spare_memory_bytes=0)
    if (done := version.in_library(task)).status != "ok":
        raise RuntimeError(done.message)
    return distance(deltas_in(version.layout, done.body), version.in_trainer(task)[1])


def check(seconds, kind):
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity(50)
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    architectures.SMALL[5] = "sliding_window window_size"  # Shorter than the text, so that it bites.
    signal.signal(signal.SIGALRM, give_up)
    with tempfile.TemporaryDirectory() as scratch:
        try:
            signal.alarm(seconds)
            error = error_of(kind, Path(scratch))
            return kind, f"{'right' if error <= MOST_ERROR else 'WRONG'}: {error:.0e}"
        except (Exception, OutOfTime) as error:
            verdicts = {OutOfTime: "out of time", NotImplementedError: "not built", Unsupported: "refused"}
            return kind, f"{verdicts.get(type(error), 'WRONG, failed')}: {' '.join(str(error).split()):.200}"
        finally:
            signal.alarm(0)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=sorted(MODEL_FOR_CAUSAL_LM_MAPPING_NAMES))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--seconds", type=int, default=120, help="for each architecture")
    parser.add_argument("--out", type=Path, help="a JSON file for every architecture's result")
    options, results = parser.parse_args(), {}
    with multiprocessing.get_context("spawn").Pool(options.workers) as pool:
        for kind, result in pool.imap_unordered(partial(check, options.seconds), options.kinds):
            results[kind] = result
            print(kind, results[kind], flush=True)
    architectures.report(results, options.out)


if __name__ == "__main__":
    main()
