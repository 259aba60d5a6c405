"""Copies a version from one model to another, which then needs nothing of the first.

See journal/operating-several-models.md.
"""

from collections.abc import Awaitable, Callable
from typing import NamedTuple, TypeVar

from msgspec import UNSET, json
from msgspec.structs import asdict, replace

from layerfold.errors import LayerfoldError, Unavailable
from layerfold.operator import catalogue, lost_models, models
from layerfold.privacy import accounting, across_models, record
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.messages import FileRef, LayerFiles, Manifest, Origin
from layerfold.protocol.privacy import Spending
from layerfold.protocol.reasons import Reason, Refusal
from layerfold.protocol.scores import GUEST
from layerfold.protocol.weights import decode_manifest, require_alike
from layerfold.storage import Cluster, scopes
from layerfold.storage.interfaces import Blobs
from layerfold.support.tasks import each

T = TypeVar("T")
_ATTEMPTS = 10
_LAYERS_AT_ONCE = 4


class Source(NamedTuple):
    manifest: Manifest
    config: records.Config
    may_have_had_masks: bool = False
    """It is lost, and what is left of it does not say which."""

    @property
    def origin(self) -> Origin:
        return Origin(self.manifest.model or "", self.manifest.version)

    @property
    def spent(self) -> Spending | None:
        """As a new model begins with it."""
        own = self.manifest.privacy
        return own and accounting.spending(own.rho, own.delta, None)

    async def read(self, whole: Blobs, name: str) -> names.Bytes:
        """`whole` has the blobs of every model."""
        return await whole.get(names.scoped(name, model_ids.scope_of(self.origin.model)))

    async def as_version_0(self, whole: Blobs, blobs: Blobs, storage: records.StorageMap) -> Manifest:
        """For a new model, which has no id yet."""
        old = self.manifest
        return replace(
            await self.copied(whole, blobs, storage, 0),
            version=0,
            taken_from=self.origin,
            privacy=self.spent,
            began_unprotected=bool(record.unprotected(old)),
            inherited=across_models.parts_of(old),
        )

    async def copied(
        self,
        whole: Blobs,
        blobs: Blobs,
        storage: records.StorageMap,
        number: int,
        base: Manifest | None = None,
    ) -> Manifest:
        """As files of that version, but for the untrained ones that `base` has."""
        held = {_hash(one): one for one in (base.frozen, *base.assets.values()) if one} if base else {}

        async def copy(file: FileRef) -> FileRef:
            if _hash(file) in held:
                return held[_hash(file)]
            name = f"v{number}-{file.name.partition('-')[2]}"
            await blobs.put({name: await self.read(whole, file.name)}, storage)
            return replace(file, name=name)

        async def copy_layer(layer: LayerFiles) -> LayerFiles:
            files = asdict(layer := layer.without_state()).items()
            return replace(layer, **{key: await copy(one) for key, one in files if isinstance(one, FileRef)})

        old = self.manifest
        return replace(
            old,
            layers=tuple(await each(old.layers, copy_layer, _LAYERS_AT_ONCE)),
            frozen=old.frozen and await copy(old.frozen),
            assets={name: await copy(file) for name, file in old.assets.items()},
            learning=await copy(old.learning),
            previous=None,  # With no round either, a rescue cannot take it for a published version.
            round=None,
            reverted_to=None,
            taken_from=UNSET,
        )


def _hash(file: FileRef) -> str:
    return file.name.partition("-")[2]


async def find(cluster: Cluster, text: str) -> Source:
    """`text` is NAME:VERSION."""
    name, _, which = text.strip().partition(":")
    number = int(which) if which.isascii() and which.isdecimal() and len(which) <= 18 else None
    if number is None and which not in ("latest", "release"):
        raise LayerfoldError(f"write NAME:VERSION, with a number, latest or release, not {text!r:.80}")
    scope = await models.find(cluster.ledger, name, or_lost=True)
    ledger, blobs = scopes.of(cluster.ledger, cluster.blobs, scope)
    seen = await ledger.read(records.CONFIG, records.STORAGE, records.MODELS)
    blobs.use(seen.required(records.STORAGE, records.StorageMap))
    is_in_doubt = False
    if scope not in (listed := scopes.models(seen)).lost:
        ref = await catalogue.find_version(ledger, number, which == "release")
        config = seen.required(records.CONFIG, records.Config)
    elif which != "release" and (found := await lost_models.version(cluster, listed, scope, number)):
        ref = found
        config, shown = await lost_models.config_of(cluster, scope)
        config = replace(config, privacy_choice="none")
        seats = (await cluster.ledger.read(records.CONFIG)).required(records.CONFIG, records.Config).holders
        is_in_doubt = bool(seats or shown.had_masks) and not config.settings.masking
    else:
        raise LayerfoldError(f"the disks show no such version of the lost model {name}")
    manifest = decode_manifest(await blobs.get(ref.manifest))
    return Source(across_models.standing(manifest, None, config), config, is_in_doubt)


async def lend(
    cluster: Cluster,
    model: str,
    source: Source,
    use: Callable[[str], Awaitable[T]],
    as_guest: int | None = None,
) -> T:
    """Copy it into that model, and give `use` the name of the copy's manifest.

    Its files are named for the round that needs them, so nodes sweep them after it, unless it lists them.
    A guest is for a comparison, which may fall in the next round, and phones know it by that version number.
    """
    ledger, blobs = scopes.of(cluster.ledger, cluster.blobs, await models.find(cluster.ledger, model))
    for attempt in range(_ATTEMPTS):
        seen = await ledger.read(records.ROUND, records.STORAGE)
        opened, storage = catalogue.current_round(seen), seen.required(records.STORAGE, records.StorageMap)
        require_alike(base := decode_manifest(await blobs.get(opened.base.manifest)), source.manifest)
        number = opened.number + (0 if as_guest is None else 1 + attempt)
        copy = await source.copied(cluster.blobs, blobs, storage, number, base)
        if as_guest is not None:
            copy = replace(copy, model=GUEST, version=as_guest, taken_from=source.origin)
        name = names.version_file(number, "manifest", data := json.encode(copy)).name
        await blobs.put({name: data}, storage)
        try:
            return await use(name)
        except Refusal as refusal:
            if refusal.reason is not Reason.CONFLICT or refusal.problem.message != records.COPY_IS_LATE:
                raise
    raise Unavailable("rounds keep ending before the files are copied: `layerfold pause`, and try again")
