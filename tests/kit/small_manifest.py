"""Version 0 of a model of three layers, without files."""

from layerfold.protocol.layout import Layer, Layout, TensorSpec
from layerfold.protocol.messages import Manifest

LAYOUT = Layout(
    tuple(Layer(f"l{i}", (TensorSpec(f"w{i}", (129, 257)), TensorSpec(f"b{i}", (7,)))) for i in range(3))
)
SIZE = LAYOUT.layers[0].size
BASE = Manifest(
    version=0, previous=None, layout=LAYOUT, layers=(None,) * 3, frozen=None, learning=None, round=None
)
