"""Apps ask for a model by its name and bring their own token ids, so a name keeps its tokenizer.

The list of models has a note for each name: a hash of the tokenizer's files, and one of its ids if
transformers could run it. Release 0.6.0 noted only a hash of the vocabulary's files.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterable, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from layerfold.errors import LayerfoldError, Missing
from layerfold.models import assets as asset_files
from layerfold.models import token_ids
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.messages import FileRef, Manifest, Tokenizer

Assets = Mapping[str, FileRef | bytes]


def _hash_of_files(assets: Assets, paths: Iterable[str]) -> str:
    def hash_of(file: FileRef | bytes) -> str:
        return file.name.rpartition(".")[2] if isinstance(file, FileRef) else names.digest(file)

    return names.digest("\n".join(sorted(f"{path} {hash_of(assets[path])}" for path in paths)).encode())[:16]


async def identified(manifest: Manifest, get: Callable[[str], Awaitable[names.Bytes]]) -> Manifest:
    """With its `tokenizer`, which it lacks if release 0.6.0 or a machine without transformers loaded it."""
    if not manifest.tokenizer and (own := token_ids.files_of(manifest.assets)):
        with contextlib.suppress(Missing):
            paths = {*own, asset_files.CONFIG} & manifest.assets.keys()
            files = {path: bytes(await get(manifest.assets[path].name)) for path in paths}
            return replace(manifest, tokenizer=await asyncio.to_thread(token_ids.identify, files) or UNSET)
    return manifest


def noting(known: records.Models, last: Manifest) -> records.Models:
    """For a model that is leaving the list."""
    if not (own := token_ids.files_of(last.assets)):
        return known
    note = f"{_hash_of_files(last.assets, own)}:{last.tokenizer.ids if last.tokenizer else ''}"
    return replace(known, tokenizers={model_ids.name_of(last.model or ""): note})


def _difference(note: str, assets: Assets, tokenizer: Tokenizer | None) -> str | None:
    """Why the noted tokenizer may be another, in words."""
    files, is_whole, ids = note.partition(":")
    if ids and tokenizer:
        return None if ids == tokenizer.ids else "had another tokenizer, which gave other ids"
    paths = token_ids.files_of(assets) if is_whole else token_ids.vocabularies(assets)
    if files == _hash_of_files(assets, paths):
        return None
    if not paths:
        return "had another tokenizer, or one that this model's files leave out"
    unknown = "transformers cannot run this one here" if ids else "nothing noted its ids"
    return f"may have had another tokenizer: their files differ, and {unknown}"


def require_the_same(listed: records.Models, name: str, assets: Assets, tokenizer: Tokenizer | None) -> None:
    note = None if name in listed.scopes else listed.tokenizers.get(name)
    if note and (why := _difference(note, assets, tokenizer)):
        raise LayerfoldError(
            f"an earlier model called {name} {why}. Its apps would train their token ids into this one. "
            "Choose another name, or give --new-tokenizer if every app's ids suit this model"
        )
