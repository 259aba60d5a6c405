"""Apps ask for a model by its name and bring their own token ids, so a name keeps its tokenizer."""

from collections.abc import Mapping
from fnmatch import fnmatchcase

from msgspec.structs import replace

from layerfold.errors import LayerfoldError
from layerfold.models.assets import VOCABULARIES
from layerfold.protocol import model_ids, names, records
from layerfold.protocol.messages import FileRef, Manifest

Assets = Mapping[str, FileRef | bytes]


def hash_of(assets: Assets) -> str:
    """Empty if they hold no tokenizer."""
    lines = sorted(
        f"{path} {file.name.rpartition('.')[2] if isinstance(file, FileRef) else names.digest(file)}"
        for path, file in assets.items()
        if any(fnmatchcase(path, pattern) for pattern in VOCABULARIES)
    )
    return names.digest("\n".join(lines).encode())[:16] if lines else ""


def noting(known: records.Models, last: Manifest) -> records.Models:
    """For a model that is leaving the list."""
    own = hash_of(last.assets)
    return replace(known, tokenizers={model_ids.name_of(last.model or ""): own}) if own else known


def require_the_same(listed: records.Models, name: str, assets: Assets) -> None:
    if name not in listed.scopes and (earlier := listed.tokenizers.get(name)) and earlier != hash_of(assets):
        raise LayerfoldError(
            f"an earlier model called {name} had another tokenizer, and its apps would train their token ids "
            "into this one. Choose another name, or give --new-tokenizer if no app has the old tokenizer"
        )
