"""Short scenes in the simulated cluster."""

import asyncio

import numpy as np

from layerfold.protocol import names, scores
from layerfold.protocol.privacy import BudgetSettings
from layerfold.protocol.scores import BASE, Score
from layerfold.protocol.tickets import Ticket
from layerfold.protocol.update import encode_update
from tests.simulation.world import KEY_ID, PROFILE, Update, counted

BUDGET = BudgetSettings(epsilon=8, rounds=6, turns=2, layers=3)


async def close_round(world, leader):
    await counted(leader, world.update("reaches the goal"))
    await world.until(lambda: world.history.round.phase == "closing")


async def lose_a_folded_body(world, leader, other):
    """Its aggregator cannot store it, gives up during the close, and joins again."""
    update, incarnation = world.update("arrived"), other.core.me
    other.link.refuses = lambda label: label == "put"
    assert await other.upload(update, patience_s=2) == "no_answer"
    await close_round(world, leader)
    await world.until(lambda: other.core.me is not incarnation)
    other.link.refuses = lambda label: False
    return update


async def wipe_a_holder(world, name):
    node = next(node for node in world.storage.nodes if name in node.disk)
    node.wipe(down_s=0)
    await world.until(lambda: node.refilled)
    assert name not in node.disk


async def run_round(world, server, *layer_sets):
    number = world.history.round.number
    updates = [world.update(f"p{i}", layers) for i, layers in enumerate(layer_sets)]
    await asyncio.gather(*(counted(server, update) for update in updates))
    return await world.published(number)


def scored(world, phone, loss, maker="acme"):
    deltas, number = {2: np.ones(4, np.float32)}, world.history.round.number
    report = {BASE: Score(loss, 0.25, 0.5)} if loss else {}
    body = encode_update(world.layout, deltas, 1, report=report)
    world.history.reports[names.digest(body)] = {version: scores.bounded(s) for version, s in report.items()}
    world.history.sent[number, phone, names.digest(body)] = deltas
    return Update(Ticket(number, maker, phone, KEY_ID, PROFILE, (2,)), body, names.digest(body))
