"""The product's policy, on a machine that has none of its compiled parts. No decision uses those."""

import importlib.util
import sys
import types
from unittest import mock

_MISSING = """layerfold.protocol._codes layerfold.learning._passes blake3 xxhash jwt nacl nacl.bindings
nacl.exceptions nacl.signing cryptography cryptography.exceptions cryptography.hazmat.primitives
cryptography.hazmat.primitives.asymmetric.ed25519"""
if not importlib.util.find_spec("layerfold.learning._passes"):
    sys.modules.update({name: mock.MagicMock() for name in _MISSING.split()})

from layerfold.learning import policy  # noqa: E402
from layerfold.protocol.layout import Layer, Layout, TensorSpec  # noqa: E402

# The simulator takes the samples itself. A probe's seed is the kind of its recent sample.
policy.Meter = lambda _, probe: types.SimpleNamespace(recent_kind=probe.seed[0])


def layout(shape):
    def specs(prefix, group):
        sizes = [*shape.matrices[group].values(), *((each,) for each in shape.vectors[group])]
        return tuple(TensorSpec(f"{prefix}.{index}", size) for index, size in enumerate(sizes))

    blocks = (Layer(f"b{index}", specs(index, 0)) for index in range(shape.blocks))
    return Layout((*blocks, Layer("head", specs("head", 1), "head")), ())
