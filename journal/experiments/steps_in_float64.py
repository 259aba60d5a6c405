"""How far both trainers' deltas on pythia-70m are from float64's, after one step and after four.

make phone && python -m journal.experiments.steps_in_float64
"""

import copy
import tempfile
from pathlib import Path

import numpy as np
import torch

from benchmarks.phone_task import Task, deltas_in, distance, hub_version
from benchmarks.study import subjects
from layerfold.kit.exact import InFloat64
from layerfold.protocol.messages import Profile
from layerfold.protocol.recipe import RecipeSettings


def exact(version, module, batches):
    version.trainer.load(version.tensors)
    wide = copy.deepcopy(module).double().requires_grad_()
    weights, optimiser = (
        dict(wide.named_parameters()),
        torch.optim.SGD(wide.parameters(), RecipeSettings().rate),
    )
    layers = [[weights[spec.name] for spec in layer.tensors] for layer in version.layout.layers[:-1]]
    before = [torch.nn.utils.parameters_to_vector(each).detach() for each in layers]
    for batch in batches:
        optimiser.zero_grad()
        with InFloat64():
            loss = torch.nn.functional.cross_entropy(
                wide(batch[:, :-1], use_cache=False).logits[0], batch[0, 1:]
            )
        loss.backward()
        optimiser.step()
    after = (torch.nn.utils.parameters_to_vector(each).detach() for each in layers)
    return {index: (each - before[index]).numpy() for index, each in enumerate(after)}


if __name__ == "__main__":
    module = subjects.load("pythia-70m").module
    with tempfile.TemporaryDirectory() as folder:
        version = hub_version(module, Path(folder), window=128)
        for source in "brown", "rural", "forum":
            text = torch.from_numpy(subjects.tokens("pythia-70m", source)[0][: 4 * 128].astype(np.int64))
            for steps in 1, 4:
                task = Task(version.invitation(), Profile(1024), list(text.reshape(4, 1, -1))[:steps])
                wanted = exact(version, module, task.batches)
                both = deltas_in(version.layout, version.in_library(task).body), version.in_trainer(task)[1]
                errors = (distance({block: each[block] for block in wanted}, wanted) for each in both)
                print(source, steps, "steps: library {:.1%}, Trainer {:.1%}".format(*errors), flush=True)
