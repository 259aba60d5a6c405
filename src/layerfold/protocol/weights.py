"""A version's files: its layers and its signed manifest."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import ml_dtypes
import msgspec
import numpy as np
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from numpy.typing import NDArray

from layerfold.errors import LayerfoldError
from layerfold.protocol import codes, formats, model_ids, names, tensors
from layerfold.protocol.layout import Layer, Layout
from layerfold.protocol.messages import MANIFEST_FORMAT, FileRef, LayerFiles, Manifest, VersionRef
from layerfold.protocol.recipe import Precision
from layerfold.protocol.records import Secrets
from layerfold.support.pages import Number, recycled_array
from layerfold.support.threads import side_by_side

Floats = NDArray[np.float32]
_TENSOR_HASH_DIGITS = 16
_MOST_EXPORTS = 16
"""How many earlier identities weights keep. One transaction files a verdict under all of them."""


class Downloaded(dict[str, NDArray[Any]]):
    """A version's tensors. A constant must not be taken from those in `rounded`."""

    rounded: frozenset[str] = frozenset()


def split(layer: Layer, flat: NDArray[Number]) -> dict[str, NDArray[Number]]:
    """The layer's tensors, as views of `flat`."""
    pieces = np.split(flat, np.cumsum([tensor.size for tensor in layer.tensors])[:-1])
    return {spec.name: piece.reshape(spec.shape) for spec, piece in zip(layer.tensors, pieces, strict=True)}


def join(layer: Layer, arrays: Mapping[str, NDArray[np.generic]]) -> Floats:
    pieces = [arrays[tensor.name].reshape(-1) for tensor in layer.tensors]
    return np.concatenate(pieces, out=recycled_array(layer.size, np.float32), casting="unsafe")


def _converted(array: NDArray[np.generic], dtype: type[Number]) -> NDArray[Number]:
    (into := recycled_array(array.size, dtype).reshape(array.shape))[...] = array
    return into


def halved(array: Floats) -> NDArray[np.generic]:
    return _converted(array, ml_dtypes.bfloat16)


def encode_file(arrays: Mapping[str, NDArray[np.generic]]) -> memoryview:
    """Joining `bytes` would fault small pages in with the GIL held. NumPy uses huge ones, without it."""
    parts = tensors.pieces(arrays)
    return np.concatenate(parts, out=recycled_array(sum(map(len, parts)), np.uint8)).data


def encode_layer(
    version: int, layer: Layer, flat: Floats, momentum: Floats | None = None, average: Floats | None = None
) -> tuple[LayerFiles, dict[str, memoryview]]:
    """`momentum` is the optimiser's, if it has any. It shows where the 6-bit file must be most exact."""
    exact, momenta = split(layer, flat), {} if momentum is None else split(layer, momentum)
    shipped, blobs = exact if average is None else split(layer, average), dict[str, memoryview]()
    hashed = dict[str, FileRef]()

    def add(arrays: Mapping[str, NDArray[np.generic]]) -> FileRef:
        file = names.version_file(version, "weights", data := encode_file(arrays))
        blobs[file.name] = data
        if arrays is shipped:
            hashed[file.name] = msgspec.structs.replace(file, tensors=hashes_of(arrays.values()))
        return file

    def in_6_bits(name: str) -> codes.Groups | None:
        return codes.encode_int6(exact[name], version, name, momenta.get(name))

    jobs = [
        lambda: add(exact),
        lambda: add(split(layer, halved(flat))),
        lambda: add(_packed(layer, exact, in_6_bits)),
        lambda: add(in_8_bits(layer, shipped)),
        *[lambda: add(shipped)] * (average is not None),
    ]
    files = [hashed.get(file.name, file) for file in side_by_side(jobs, flat.nbytes)]
    full, half, six, eight, *mean = files
    listed = LayerFiles(full, half, int6=six, average=mean[0] if mean else None, int8=eight)
    return listed, {file.name: blobs[file.name] for file in files}


def in_8_bits(layer: Layer, shipped: Mapping[str, Floats]) -> dict[str, NDArray[np.generic]]:
    return _packed(layer, shipped, lambda name: codes.encode_int8(shipped[name]))


def _packed(
    layer: Layer, exact: Mapping[str, Floats], pack: Callable[[str], NDArray[np.generic] | None]
) -> dict[str, NDArray[np.generic]]:
    packed: dict[str, NDArray[np.generic]] = dict(exact)
    for name, tensor in exact.items():
        if codes.is_worth_packing(tensor.shape) and (layer.kind == "head" or name in layer.fragile):
            # Nothing after a head averages its error out: in 6 bits, pythia-70m's cost 0.19 nats.
            packed[name] = halved(tensor)
        elif codes.is_worth_packing(tensor.shape) and (groups := pack(name)) is not None:
            packed[name] = groups
    return packed


def rounded_names(layer: Layer, files: LayerFiles, precision: Precision) -> list[str]:
    """The tensors that may not come out of that file as they were imported, even if they never move."""
    if (file := files.file(precision)) in (files.float32, files.average):
        return []
    is_packed = file in (files.int6, files.int8) and layer.kind == "block"
    return [
        spec.name
        for spec in layer.tensors
        if (file == files.bfloat16 or codes.is_worth_packing(spec.shape))
        and (spec.dtype != "BF16" or (is_packed and spec.name not in layer.fragile))
    ]


def decode_tensors(layer: Layer, data: names.Bytes) -> dict[str, Floats]:
    """Read any of a layer's files. A float32 one is not copied, and no other is kept in memory."""
    stored = tensors.view(data).tensors
    if all(tensor.dtype == "F32" for tensor in stored.values()):
        return {spec.name: stored[spec.name].array().astype(np.float32, copy=False) for spec in layer.tensors}
    # One allocation gets huge pages. With one for each tensor, page faults took most of the time.
    found = split(layer, np.empty(layer.size, np.float32))
    for name, into in found.items():
        if stored[name].dtype == "U8":
            codes.decode_int6(stored[name].array(), into.shape, into)
        elif stored[name].dtype == "I8":
            codes.decode_int8(stored[name].array(), into)
        else:
            into[...] = stored[name].array()
    return found


def decode_layer(layer: Layer, data: names.Bytes) -> Floats:
    return join(layer, decode_tensors(layer, data))


def view_layer(layer: Layer, data: names.Bytes) -> Floats:
    """`decode_layer` for one who only reads. A float32 file in the layout's order needs no copy."""
    stored = [(name, tensor.dtype, tensor.shape) for name, tensor in tensors.view(data).tensors.items()]
    if stored != [(spec.name, "F32", spec.shape) for spec in layer.tensors]:
        return decode_layer(layer, data)
    return np.frombuffer(data, np.float32, offset=len(data) - 4 * layer.size)


def decode_state(data: names.Bytes) -> dict[str, Floats]:
    arrays = {name: tensor.array() for name, tensor in tensors.view(data).tensors.items()}
    return {
        name: array.view(np.float32) if array.dtype == np.float32 else _converted(array, np.float32)
        for name, array in arrays.items()
    }


def first_version(manifest: Manifest) -> int:
    """The first that had these weights. A revert, a restore or an empty round gives them a new number."""
    files = (names.parse(layer.file("average").name) for layer in manifest.layers)
    return max(file.version for file in files if isinstance(file, names.VersionFileName))


def hashes_of(arrays: Iterable[NDArray[Any]]) -> str:
    """For `FileRef.tensors`. A float of 16 bits has the hash of the same value in 32, as a layer holds it."""

    def hash_of(array: NDArray[Any]) -> str:
        is_short = array.dtype in (np.float16, ml_dtypes.bfloat16)
        values = np.ascontiguousarray(array, np.float32 if is_short else None)
        return names.digest(values.reshape(-1).view(np.uint8).data)[:_TENSOR_HASH_DIGITS]

    return " ".join(map(hash_of, arrays))


def identity(manifest: Manifest) -> str:
    """The same for every version that ships these weights in these files, whatever its model and number."""
    files = manifest.frozen, *manifest.layer_files("average")
    return names.digest(" ".join(file.name.rpartition(".")[2] for file in files if file).encode())


def _identity_of_tensors(manifest: Manifest) -> list[str]:
    """The same whatever their files. None is known while some file is one that release 0.6.0 wrote."""
    layout = manifest.layout
    lines = list[str]()
    groups = [*zip((one.tensors for one in layout.layers), manifest.layer_files("average"), strict=True)]
    for specs, file in groups + ([(layout.frozen, manifest.frozen)] if manifest.frozen else []):
        if not file.tensors:
            return []
        lines += (f"{spec.name} {its}" for spec, its in zip(specs, file.tensors.split(), strict=True))
    return [names.digest("\n".join(sorted(lines)).encode())]


def identities(manifest: Manifest) -> tuple[str, ...]:
    """Every name that a verdict on these weights may be filed under, with `identity` first.

    The others are that of its tensors, and those of the version that it was loaded from an export of.
    """
    own = identity(manifest)
    found = own, *_identity_of_tensors(manifest), *(manifest.exported_as or {}).get(own, ())
    return tuple(dict.fromkeys(found))


def loaded_from(manifest: Manifest, earlier: Sequence[str]) -> Manifest:
    """With more `identities`, such as an export notes. It may have rounded the weights, or be an old one."""
    own = identity(manifest), *_identity_of_tensors(manifest)
    others = tuple(one for one in dict.fromkeys(earlier) if one not in own)[-_MOST_EXPORTS:]
    return msgspec.structs.replace(manifest, exported_as={own[0]: others}) if others else manifest


def _tensors(layout: Layout) -> object:
    return [(layer.name, layer.kind, layer.tensors) for layer in layout.layers], layout.frozen, layout.tied


def require_alike(own: Manifest, other: Manifest) -> None:
    """Phones keep their trainer, tokenizer and kit from one version to the next."""
    first, second = (model_ids.name_of(one.model or "") for one in (own, other))
    if own.model == other.model:
        raise LayerfoldError(f"that is a version of {first} itself, and not of another model")
    if _tensors(own.layout) != _tensors(other.layout):
        raise LayerfoldError(f"{first} and {second} differ in their layers or tensors")
    same = set[str]()
    if own.tokenizer and other.tokenizer and own.tokenizer.ids == other.tokenizer.ids:
        same = {*own.tokenizer.files, *other.tokenizer.files}
    ours, theirs = (
        {(name, file.name.rpartition(".")[2]) for name, file in one.assets.items() if name not in same}
        for one in (own, other)
    )
    if ours != theirs:
        raise LayerfoldError(f"{first} and {second} differ in their {min(ours ^ theirs)[0]}")


def signing_key(secrets: Secrets) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(secrets.manifest_key)


def sign_manifest(manifest: Manifest, secrets: Secrets) -> tuple[VersionRef, bytes]:
    data = msgspec.json.encode(manifest)
    name = names.version_file(manifest.version, "manifest", data).name
    return VersionRef(
        manifest.version, name, signing_key(secrets).sign(data).hex(), manifest.model or ""
    ), data


def decode_manifest(data: names.Bytes) -> Manifest:
    return formats.decode(data, Manifest, MANIFEST_FORMAT, "the manifest")
