"""The routes by which a maker sees and changes what its own phones use."""

import time

from aiohttp import web

from layerfold.aggregator.http.answers import AGGREGATOR, caller, json_answer, json_body
from layerfold.aggregator.http.changes import make_change
from layerfold.aggregator.http.version_routes import Keeper
from layerfold.aggregator.state.reads import State
from layerfold.errors import LayerfoldError
from layerfold.protocol import channels, records
from layerfold.protocol.channels import Channel, Order, Standing
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.shipping import Audience, Shipping
from layerfold.storage import transactions
from layerfold.storage.interfaces import Transaction


async def show(request: web.Request) -> web.Response:
    """For a maker's or a shipper's token: the `Standing` of that maker's channel."""
    (view, _), who = await caller(request, "maker", "shipper")
    return json_answer(channels.standing(view.channels, view.shipping, who.maker))


async def change(request: web.Request) -> web.Response:
    """For a shipper's token: takes an `Order`, with the header `Layerfold-Command`. Gives the `Standing`."""
    maker, order = (await caller(request, "shipper"))[1].maker, await json_body(request, Order)

    async def make(state: State) -> tuple[Transaction, Standing]:
        view, keep, date_s = state.view, Keeper(request[AGGREGATOR]), time.time()
        operators, channel = view.shipping, view.channels.get(maker, Channel())
        if order.action != "approve" and order != Order(order.action, order.number):
            raise LayerfoldError("only `approve` takes a version, a share or a precision")
        if (number := channel.in_force(operators, maker).number) != order.number:
            raise Refusal(
                Reason.CONFLICT, f"the release is now number {number}, not {order.number}: look again"
            )
        if order.action == "follow":
            channel = channel.following(operators, date_s)
        else:
            own = channel.held(operators, maker, date_s).own
            channel = channels.holding(await _obeyed(order, own, operators, keep, date_s))
        after = {**view.channels, maker: channel}
        return transactions.set_channels(view, keep.guards, after), channels.standing(after, operators, maker)

    return json_answer(await make_change(request, make, "channel", kind=records.ORDERS))


async def _obeyed(order: Order, own: Shipping, operators: Shipping, keep: Keeper, date_s: float) -> Shipping:
    if order.action == "hold":
        return own
    if order.action == "promote":
        return own.promote(date_s)
    if order.action == "rollback":
        return await keep.rolled_back(own, date_s)
    version, is_8_bit = order.version, order.precision == "int8"
    if version is None:
        if operators.target is None:
            raise LayerfoldError("the operator has released nothing: name a version")
        version = operators.target.version
        is_8_bit = is_8_bit if order.precision else operators.is_8_bit(operators.target)
    return own.release(await keep.to_ship(version, is_8_bit), Audience(share=order.share), date_s, is_8_bit)
