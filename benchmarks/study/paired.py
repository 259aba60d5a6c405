"""Servers whose votes sample the same values in every run, so that two runs can be compared closely.

The product draws that sample from the trace's last bits, to keep it secret. Any rounding then redraws it,
and equal runs end 0.012 nats apart. As a program, this is `layerfold` with a sample that anyone can foresee.
"""

from msgspec.structs import replace

from layerfold.cli import main
from layerfold.learning import optimiser, probe


def share_samples() -> None:
    secret_step = optimiser.step

    def step(settings, layer, weights, mean, state, steps, rule):
        taken = secret_step(settings, layer, weights, mean, state, steps, rule)
        if "trace" not in taken.state:
            return taken
        seed = f"{steps} {layer.name}".encode()
        shared = probe.take_by_seed(layer, taken.state["trace"], mean, optimiser.recent_of(taken.state), seed)
        return taken._replace(pace=replace(taken.pace, probe=shared))

    optimiser.step = step


if __name__ == "__main__":
    share_samples()
    main()
