"""The library plans its layers from the battery and the memory that the app gives it."""

import math

from layerfold.protocol.privacy import BudgetSettings
from tests.client.observer import observing
from tests.kit import apps
from tests.kit.native import needs_library

pytestmark = needs_library
WORKING_BYTES = 70_000_000
TOP = apps.SHAPE.blocks


def joules(budget, reach):
    """At one flop a joule, from the layout's matrices. The top layer is the head."""
    layers = [
        2 * apps.SHAPE.context * sum(math.prod(spec.shape) for spec in layer.tensors if len(spec.shape) == 2)
        for layer in apps.model().checkpoint.layout.layers
    ]
    scored = forward = sum(layers)
    step = scored + forward + sum(layers[reach:])
    reachable = sorted(layers[reach:], reverse=True)
    return apps.EXACT.steps * step + sum(reachable) + (apps.EXACT.steps - 1) * sum(reachable[:budget])


def battery(amount):
    return {"budget": 4, "battery_joules": amount, "flops_per_joule": 1}


def planned(done):
    """The profile that checked in, and the layers that were trained."""
    assert done.status == "ok", done
    profile = done.receipt["profile"]
    return (profile["budget"], profile.get("reach", 0)), [one["layer"] for one in done.receipt["layers"]]


@apps.by_both_hosts
async def test_a_battery_buys_depth_first_and_then_more_layers(phone_in):
    _, phone = await phone_in()
    assert planned(await phone.turn(**battery(joules(1, TOP)))) == ((4, 0), [TOP])  # It had no costs yet.
    for amount, wanted in [(joules(2, 0), (2, 0)), (joules(2, 0) - 1, (1, 0)), (joules(1, 2), (1, 2))]:
        profile, layers = planned(await phone.turn(**battery(amount)))
        assert profile == wanted and len(layers) == wanted[0] and min(layers) >= wanted[1]


@apps.by_both_hosts
async def test_memory_bounds_the_layers_to_those_whose_deltas_fit(phone_in):
    _, phone = await phone_in()
    delta_bytes = 2 * apps.model().checkpoint.layout.layers[0].size
    for count in 3, 2, 1:
        done = await phone.turn(budget=4, memory_bytes=WORKING_BYTES + int((count + 0.7) * delta_bytes))
        assert len(planned(done)[1]) == count
    done = await phone.turn(memory_bytes=WORKING_BYTES - 1)
    assert done.status == "too_costly" and "bytes" in done.message, done


async def test_a_phone_that_affords_nothing_takes_no_second_invitation_until_it_does(phone_in):
    cluster, phone = await phone_in()
    done = await phone.turn(**battery(joules(1, TOP) - 1))
    assert done.status == "too_costly" and "top layer alone" in done.message and done.next_turn_s >= 900, done
    async with observing(cluster.urls[0]) as (url, seen):
        assert (await phone.turn(urls=[url], **battery(0))).status == "too_costly"
    assert not seen
    assert planned(await phone.turn(**battery(joules(1, TOP)))) == ((1, TOP), [TOP])


async def test_a_private_turn_that_does_not_fit_ends_before_it_reads_or_pays(phone_in):
    _, phone = await phone_in({"goal": 20, "privacy": BudgetSettings(epsilon=8, rounds=12, layers=2)})
    done = await phone.turn(max_epsilon=8, **battery(joules(1, TOP)))
    assert done.status == "too_costly" and "private round" in done.message, done
    assert not (phone.folder / "turns").exists()


async def test_a_battery_without_a_rate_is_the_apps_mistake(phone_in):
    _, phone = await phone_in()
    assert (await phone.turn(battery_joules=100)).status == "bad_argument"
