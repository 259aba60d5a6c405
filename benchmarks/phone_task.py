"""Gives one task to the phone library and to the `Trainer`. `make phone` builds the library."""

import asyncio
import importlib.util
import json
import os
import subprocess
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import torch

from layerfold.client.training import Trainer
from layerfold.client.training_scores import score
from layerfold.client.training_vocabulary import Spelling
from layerfold.kit.hub import plain_logits
from layerfold.kit.making import make_kit
from layerfold.models import tensor_files
from layerfold.models.layers import Patterns
from layerfold.models.sources import open_checkpoint
from layerfold.operator.initialise import write_version_0
from layerfold.protocol import codes, names, tensors, weights
from layerfold.protocol.messages import Invitation, Profile, VersionRef
from layerfold.protocol.recipe import Recipe

BUILD = Path(__file__).parents[1] / "build" / os.environ.get("LAYERFOLD_PHONE_BUILD", "phone")
PROGRAM = BUILD / "layerfold-train"
_IN_THE_WHEEL = next(
    Path(importlib.util.find_spec("onnxruntime").origin).parent.glob("capi/libonnxruntime.*")
)
RUNTIME = Path(os.environ.get("LAYERFOLD_PHONE_RUNTIME", _IN_THE_WHEEL))


@dataclass
class Task:
    invitation: Invitation
    profile: Profile
    batches: list
    held_out: list = field(default_factory=list)
    spelling: Spelling = field(default_factory=Spelling)
    seed: int = 0
    spare_memory_bytes: int = 56 << 20

    def described(self, folder, kit, body_path):
        """For `layerfold-train`, with the luck that `Trainer.follow` draws from the seed."""
        rng = np.random.default_rng(int(np.random.default_rng(self.seed).integers(2**63)))
        return {
            "folder": str(folder),
            "kit": kit,
            "body_path": str(body_path),
            "invitation": msgspec.json.encode(self.invitation).decode(),
            "budget": self.profile.budget,
            "reach": self.profile.reach,
            "batches": [each.tolist() for each in self.batches],
            "held_out": [each.tolist() for each in self.held_out],
            "texts": [],
            "vocabulary": _vocabulary(self.spelling),
            "spare_memory_bytes": self.spare_memory_bytes,
            "luck": rng.gumbel(size=len(self.invitation.prices[self.profile.reach :])).tolist(),
        }


def _vocabulary(spelling):
    words, kinds = spelling.words, []
    for token in range(max(*spelling.unknown, *spelling.spaces, len(words._pieces) if words else 0, 0) + 1):
        in_words = (words.begins(token), words.goes_on(token)) if words else ()
        marks = token in spelling.unknown, token in spelling.spaces, *in_words
        kinds.append(sum(mark << bit for bit, mark in enumerate(marks)))
    return {"kinds": kinds, "dropped_per_token": spelling.dropped_per_token, "start": []}


class Outcome(NamedTuple):
    status: str
    message: str
    body: bytes | None
    costs: dict


def command(described):
    path = Path(described["body_path"]).with_name("task.json")
    path.write_text(json.dumps(described))
    return [PROGRAM, RUNTIME, path]


def outcome(described, printed):
    answer, body = json.loads(printed), Path(described["body_path"])
    status = answer.pop("status")
    return Outcome(status, answer.pop("message"), body.read_bytes() if body.is_file() else None, answer)


def run(described, **options):
    done = subprocess.run(command(described), capture_output=True, timeout=500, **options)
    if done.returncode:
        raise RuntimeError(f"the trainer ended with {done.returncode}: {done.stderr.decode()[-4000:]}")
    return outcome(described, done.stdout)


class _Blobs(dict):
    async def put(self, blobs, storage):
        self.update(blobs)


class Version:
    """A folder as a phone has it after its download, and a `Trainer` that holds the same weights."""

    def __init__(self, folder, checkpoint, module, logits_of, precision="int6", **shape):
        self.folder, self.layout, self.logits_of, self.precision = (
            folder,
            checkpoint.layout,
            logits_of,
            precision,
        )
        self.checkpoint = checkpoint
        self.manifest = asyncio.run(write_version_0(blobs := _Blobs(), None, checkpoint))
        files = self.manifest.layer_files(precision)
        folder.mkdir(parents=True, exist_ok=True)
        for file in filter(None, (self.manifest.frozen, *files)):
            (folder / file.name).write_bytes(blobs[file.name])
        self.tensors = tensor_files.decode(blobs[self.manifest.frozen.name]) if self.manifest.frozen else {}
        for layer, file in zip(self.layout.layers, files, strict=True):
            self.tensors |= weights.decode_tensors(layer, blobs[file.name])
        self.base = VersionRef(0, self.add("v0-manifest", msgspec.json.encode(self.manifest)), "")
        self.kit = make_kit(module, logits_of, self.layout, checkpoint.tensors, **shape).kit
        self.kit_name = self.add("kit", self.kit.encode())
        self.trainer = Trainer(module, self.layout, self._loss)
        self.trainer.load(self.tensors)

    def _loss(self, batch):
        logits = self.logits_of(batch[:, :-1])
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1).float(), batch[:, 1:].flatten())

    def add(self, stem, data):
        (self.folder / (name := f"{stem}.{names.digest(data)}")).write_bytes(data)
        return name

    def invitation(self, prices=None, max_layers=1024, usual_norms=(), private_layers=(), **recipe):
        prices = [0.0] * len(self.layout.layers) if prices is None else [*map(float, prices)]
        more = {"usual_norms": (*map(float, usual_norms),), "private_layers": private_layers}
        recipe = Recipe(precision=self.precision, **recipe)
        return Invitation("", 1, self.base, 60, prices, max_layers, "", recipe=recipe, **more)

    def described(self, task):
        (out := self.folder / "out").mkdir(exist_ok=True)
        (out / "body").unlink(missing_ok=True)
        return task.described(self.folder, self.kit_name, out / "body")

    def in_library(self, task, **options):
        return run(self.described(task), **options)

    def in_trainer(self, task):
        """The score, if any text is held out, and the deltas."""
        scored = score(self.logits_of, task.held_out, task.spelling) if task.held_out else None
        rng = np.random.default_rng(task.seed)
        return scored, self.trainer.follow(task.invitation, task.profile, task.batches, rng)


def hub_version(module, folder, layers=(), **options):
    module.save_pretrained(folder / "saved")
    checkpoint = open_checkpoint(str(folder / "saved"), Patterns(layers=layers), {})
    module = module.float()
    return Version(folder / "phone", checkpoint, module, plain_logits(module), **options)


def deltas_in(layout, body):
    stored = {name: each.array() for name, each in tensors.view(body).tensors.items()}

    def values(spec):
        array = stored[spec.name]
        return codes.decode_int4(array, spec.shape) if array.dtype == np.uint8 else array.astype(np.float32)

    sent = ((index, layer) for index, layer in enumerate(layout.layers) if layer.tensors[0].name in stored)
    return {index: np.concatenate([values(spec).ravel() for spec in layer.tensors]) for index, layer in sent}


def distance(got, wanted):
    """The worst layer's error, as a share of its delta's length."""
    assert sorted(got) == sorted(wanted), f"layers {sorted(got)} were sent, and not {sorted(wanted)}"
    errors = [np.linalg.norm(got[n] - wanted[n]) / (np.linalg.norm(wanted[n]) or 1e-30) for n in wanted]
    return float(np.max(errors))
