"""Adds models to a real cluster, and gives each its phones."""

from msgspec.structs import replace

from layerfold.operator import models
from layerfold.operator.initialise import first_config, initialise
from layerfold.protocol import model_ids
from layerfold.storage import scopes
from tests.aggregator.phones import Phones


class Fleet:
    def __init__(self, cluster, storage, checkpoint, settings):
        self.cluster, self.storage, self.checkpoint, self.settings = cluster, storage, checkpoint, settings
        self.first = Phones(cluster, checkpoint.layout)

    async def add(self, name, checkpoint=None, **changes):
        checkpoint, scope = checkpoint or self.checkpoint, await models.add(self.storage.ledger, name)
        config = first_config(self.settings, self.cluster.operator_key, self.cluster.maker_keys)
        own, model = scopes.of(self.storage.ledger, self.storage.blobs, scope), model_ids.of(name, scope)
        await initialise(*own, checkpoint, replace(config, **changes), model=model)
        return Phones(self.cluster, checkpoint.layout, model)

    async def invited_to(self, token, *offered):
        invitation = await self.first.invitation(token, models=[{"model": one} for one in offered])
        return model_ids.name_of(invitation["base"].get("model", ""))
