"""A training's state between two rounds, as one file. Going on from it changes no bit of the run."""

from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.server import Server
from benchmarks.study.run import Curve, Run
from layerfold.learning.state import decode_state
from layerfold.protocol.weights import Floats


@dataclass
class Progress:
    """What the round loop keeps, beside the servers' state. Its draws follow from the round's number."""

    last_scored: Floats
    dealt: np.ndarray
    fewest: np.ndarray
    done: int = -1
    uploaded_bytes: int = 0
    curve: Curve = field(default_factory=Curve)


class _Facts(msgspec.Struct):
    run: Run
    curve: Curve
    done: int
    uploaded_bytes: int
    steps: list[int]
    rates: list[float]
    state: msgspec.Raw


def save(path: Path, run: Run, server: Server, progress: Progress) -> None:
    state = msgspec.Raw(msgspec.json.encode(server.state))
    facts = _Facts(
        run, progress.curve, progress.done, progress.uploaded_bytes, server.steps, server.rates, state
    )
    arrays = {"last_scored": progress.last_scored, "dealt": progress.dealt, "fewest": progress.fewest}
    for layer, (weights, shipped) in enumerate(zip(server.weights, server.shipped, strict=True)):
        own = {"weights": weights} | ({} if shipped is weights else {"average": shipped})
        arrays |= {f"{layer}/{name}": each for name, each in (own | server.optimiser_states[layer]).items()}
    partial = path.with_suffix(".partial")
    with partial.open("wb") as file:
        np.savez(file, facts=np.frombuffer(msgspec.json.encode(facts), np.uint8), **arrays)
    partial.replace(path)


def so_far(path: Path) -> tuple[Run, Curve]:
    with np.load(path) as stored:
        facts = _facts(stored)
    return facts.run, facts.curve


def restore(path: Path, run: Run, server: Server) -> Progress:
    """A run may be given other threads, and be made longer unless its rates fade."""
    with np.load(path) as stored:
        facts = _facts(stored)
        rounds = facts.run.rounds if run.fade else run.rounds
        if msgspec.structs.replace(facts.run, threads=run.threads, rounds=rounds) != run:
            raise SystemExit(f"{path} is of another run: {msgspec.json.encode(facts.run).decode()}")
        for layer, weights in enumerate(server.weights):
            own = {key.partition("/")[2]: stored[key] for key in stored if key.startswith(f"{layer}/")}
            weights[:] = own.pop("weights")
            server.shipped[layer], server.optimiser_states[layer] = own.pop("average", weights), own
        server.steps, server.rates, server.state = facts.steps, facts.rates, decode_state(bytes(facts.state))
        server.ages = list(facts.steps)  # No run reverts, or changes its optimiser.
        server.open()
        arrays = (stored[name] for name in ("last_scored", "dealt", "fewest"))
        return Progress(*arrays, facts.done, facts.uploaded_bytes, facts.curve)


def _facts(stored: np.lib.npyio.NpzFile) -> _Facts:
    return msgspec.json.decode(stored["facts"].tobytes(), type=_Facts)
