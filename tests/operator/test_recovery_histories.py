"""Random histories of several models, and then a restore or a rescue that is cut short at every step."""

import asyncio
import contextlib
import os
import random
import re
from typing import NamedTuple
from unittest import mock

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from layerfold.errors import Unavailable
from layerfold.operator import catalogue, copies
from layerfold.operator.backup_folder import Folder
from layerfold.protocol import model_ids, names, records, tokens
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import connect, every_model, paging, scopes, transactions
from layerfold.storage.client.blobs import BlobClient
from layerfold.storage.client.ledger import LedgerClient
from layerfold.storage.client.peers import Peers
from tests.kit.several import overview, play, private
from tests.storage.rig import until

FIRST_SEED = int(os.environ.get("LAYERFOLD_SEED", 0))
SEEDS = int(os.environ.get("LAYERFOLD_HISTORIES", 2))
BUDGET = [f"--set=privacy.{one}" for one in ("epsilon=8", "rounds=10", "turns=10", "layers=2")]
_QUESTIONS = re.compile(r"/v1/(manifests|published|stored|receipts)")


class Model(NamedTuple):
    id: str
    versions: dict
    settings: RoundSettings
    is_held: bool


class Killed(BaseException):
    pass


async def models_of(cluster):
    found = {}
    async with connect(cluster.storage_urls) as storage:
        every = await every_model.read(storage.ledger, records.ROUND, records.CONFIG, records.CHANNELS)
        for scope, seen in every.having(records.ROUND).items():
            entries = await paging.version_entries(scopes.ledger_of(storage.ledger, scope))
            found[every_model.name_in(seen)] = Model(
                catalogue.current_round(seen).base.model,
                {number: entry.ref.manifest for number, entry in entries.items() if entry.has_weights},
                seen.required(records.CONFIG, records.Config).settings,
                any(channel.is_held for channel in catalogue.makers_channels(seen).values()),
            )
    return found


class History:
    """Its settings only ever get stricter."""

    def __init__(self, cli, cluster, checkpoint, settings, seed):
        self.cli, self.cluster, self.rng = cli, cluster, random.Random(seed)
        self._checkpoint, self._settings = checkpoint, settings
        self.keys, self.revoked = [], set()
        self.shown = {}
        """By id, the settings of the last round that was published."""

    async def go_on(self, steps):
        ways = (
            [self.add, self.train] * 3 + [self.tighten] * 2 + [self.adopt, self.delete, self.hold, self.rekey]
        )
        for step in self.rng.choices(ways, k=steps):
            self.models = await models_of(self.cluster)
            await step(self.rng.choice(sorted(self.models)))

    async def add(self, source):
        for name in sorted({"de", "fr", "it"} - self.models.keys())[:1]:
            if self.rng.random() < 0.4:
                await self.cli.text("init", f"--from={source}:latest", f"--name={name}")
            else:
                settings = self.rng.choice([self._settings, private(self._settings)])
                await self.cluster.add_model(name, self._checkpoint, settings)

    async def train(self, name):
        status = await self.cluster.operator_of(name).status(history=0)
        if status.round.settings.masking:
            await self.cli.text("end-round", "--yes", f"--name={name}")
        else:
            await play(self.cluster, name)
            self.shown[self.models[name].id] = status.round.settings

    async def tighten(self, name):
        ways, settings = [["--set=quorum=3"]], self.models[name].settings
        if not (settings.budget or settings.masking):
            ways += [BUDGET, ["--set=goal=14", "--set=masks.least_phones=14"]]
        await self.cli.text("settings", f"--name={name}", *self.rng.choice(ways))

    async def adopt(self, name):
        if not self.models[name].settings.budget:  # which might not afford it
            for other in sorted(self.models.keys() - {name})[:1]:
                await self.cli.text("adopt", f"{other}:latest", f"--name={name}", "--yes")

    async def delete(self, name):
        if name != model_ids.UNNAMED:
            await self.cli.text("models", "delete", name, "--yes")

    async def hold(self, name):
        await self.cli.text("channel", "hold", "--maker=maker-0", f"--name={name}")

    async def rekey(self, _=None):
        self.keys.append(tokens.public_hex(Ed25519PrivateKey.generate()))
        await self.cli.text("makers", "add", "bolt", self.keys[-1])
        for old in map(tokens.key_id, self.keys[-2:-1]):
            await self.cli.text("makers", "revoke", "bolt", old)
            self.revoked.add(old)


async def cut_short_at_every_step(cli, *words):
    """It dies after each new write. Between two, the node is silent once to each kind of question."""
    steps, silences = set(), set()

    def die_once(*step):
        if (step := re.sub(r"\d{10,}", "", repr(step))) not in steps:
            steps.add(step)
            raise Killed

    def be_silent_once(question):
        if (question, len(steps)) not in silences:
            silences.add((question, len(steps)))
            raise Unavailable("no answer")

    async def write(own, transaction, sound=LedgerClient.write):
        revision = await sound(own, transaction)
        die_once(transaction.label, sorted(transaction.puts), transaction.puts.get(records.MODELS))
        return revision

    def write_index(own, index, sound=Folder.write_index):
        path = sound(own, index)
        die_once(own.path)
        return path

    async def call(own, url, *more, sound=Peers.call):
        if asked := _QUESTIONS.search(url):
            be_silent_once(asked[1])
        return await sound(own, url, *more)

    async def get(own, name, *more, sound=BlobClient.get, **named):
        be_silent_once("-manifest" in name)
        return await sound(own, name, *more, **named)

    async def put(own, *more, sound=BlobClient.put):
        be_silent_once("put")
        await sound(own, *more)

    with (
        mock.patch.object(BlobClient, "put", put),
        mock.patch.object(LedgerClient, "write", write),
        mock.patch.object(Folder, "write_index", write_index),
        mock.patch.object(Peers, "call", call),
        mock.patch.object(BlobClient, "get", get),
    ):
        while True:
            faults, failure = len(steps) + len(silences), "killed"
            with contextlib.suppress(Killed):
                failure, _ = await cli.run(*words)
            if not failure or (words[0] == "restore" and "already has a model" in failure):
                assert steps and silences
                return
            assert len(steps) + len(silences) > faults, failure


def check_as_strict(settings, least):
    assert settings.quorum >= least.quorum
    assert not least.budget or settings.budget.epsilon <= least.budget.epsilon
    assert not least.masking or settings.masking.least_phones >= least.masking.least_phones


async def check_whole(cluster, model, is_served):
    name = model_ids.name_of(model.id)
    async with connect(cluster.storage_urls) as storage:
        for number, manifest in model.versions.items():
            source = await copies.find(storage, f"{model.id or name}:{number}")
            for file in (file for layer in source.manifest.layers for file in layer.weights()):
                assert names.matches(file.name, await source.read(storage.blobs, file.name))
            assert not is_served or (await cluster.operator_of(name).version(number)).manifest == manifest


async def check_revoked(cluster, revoked):
    async with connect(cluster.storage_urls) as storage:
        for seen in (await every_model.read(storage.ledger, records.CONFIG)).having(records.CONFIG).values():
            assert revoked.isdisjoint(seen.required(records.CONFIG, records.Config).makers.get("bolt", ()))


@pytest.fixture(params=range(FIRST_SEED, FIRST_SEED + SEEDS))
async def history(request, cli, start_cluster, tiny_checkpoint, maskable_settings):
    cli.use(cluster := await start_cluster(maskable_settings, holders=3))
    await cluster.add_model("de", tiny_checkpoint, maskable_settings)
    await cluster.add_model("fr", tiny_checkpoint, private(maskable_settings))
    await play(cluster, "fr")
    await (history := History(cli, cluster, tiny_checkpoint, maskable_settings, request.param)).rekey()
    await history.go_on(8)
    return history


async def test_an_older_backup_comes_back_whole_and_as_strict_as_the_newest(cli, history, start_cluster):
    older, then = (await cli.json("backup", "safe"))["index"], await models_of(history.cluster)
    await history.go_on(12)
    await cut_short_at_every_step(cli, "backup", "safe")
    newest, spent = await models_of(history.cluster), (await overview(cli))["privacy"]["epsilon_in_all"]

    cli.use(new := await start_cluster(checkpoint=None))
    await cut_short_at_every_step(cli, "restore", older)
    await new.ready()
    found = await models_of(new)
    assert found.keys() == then.keys()
    for name, model in then.items():
        await check_whole(new, model, is_served=True)
        for evidence in filter(None, (model, newest.get(name))):
            check_as_strict(found[name].settings, evidence.settings)
            assert found[name].is_held >= evidence.is_held
    await check_revoked(new, history.revoked)
    assert (await overview(cli))["privacy"]["epsilon_in_all"] >= spent * (1 - 1e-9)


async def test_an_older_ledger_loses_no_version_and_is_as_strict_as_the_manifests(cli, history):
    cluster, (node,) = history.cluster, history.cluster.storage
    then, revoked = await models_of(cluster), set(history.revoked)
    await node.kill()
    older = {path: path.read_bytes() for path in node.data_dir.glob("ledger.sqlite*")}
    await node.start()
    await cluster.ready()
    await history.go_on(12)
    newest, spent = await models_of(cluster), (await overview(cli))["privacy"]["epsilon_in_all"]
    for model in newest.values():
        folder = "_".join(filter(None, [f"v{max(model.versions)}", model_ids.scope_of(model.id)]))
        await until(lambda folder=folder: any(node.data_dir.glob(f"blobs/{folder}/*-published*")))
    await asyncio.gather(node.kill(), cluster.aggregators[0].kill())
    for path in node.data_dir.glob("ledger.sqlite*"):
        path.unlink()
    for path, data in older.items():
        path.write_bytes(data)
    await node.start()
    async with connect(cluster.storage_urls) as storage:
        await until(lambda: storage.ledger.write(transactions.rescue("an id")))

    await cut_short_at_every_step(cli, "nodes", "declare-lost", node.name)
    await cluster.aggregators[0].start()
    await cluster.ready()
    found = await models_of(cluster)
    for name, model in newest.items():
        await check_whole(cluster, model, is_served := name in then and then[name].id == model.id)
        if is_served:
            check_as_strict(found[name].settings, then[name].settings)
            check_as_strict(found[name].settings, history.shown.get(model.id, then[name].settings))
            assert found[name].is_held >= then[name].is_held
    await check_revoked(cluster, revoked)
    assert (await overview(cli))["privacy"]["epsilon_in_all"] >= spent * (1 - 1e-9)
