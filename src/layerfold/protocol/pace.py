"""What feedback has found out about one layer's rate. The ledger and the learning state both store it."""

from msgspec import Struct


class Probe(Struct, frozen=True):
    """The signs of a sample of the layer's trace, which the next round's updates are measured against."""

    seed: bytes
    """It chooses the sample. Phones never see it."""
    signs: bytes
    recent_signs: bytes = b""
    """The same sample of the last mean, or of the momentum, as the seed says. Empty up to release 0.5.0."""


class Pace(Struct, frozen=True, omit_defaults=True):
    rate: float
    square: float = 0.0
    """The running mean of the squared agreement between a round's updates and the earlier steps."""
    steps: int = 0
    anchor: float = 0.0
    """The rate that the first search found. 0 until that is half over."""
    probe: Probe | None = None
    unit: float = 0.0
    """The length of the phones' deltas that this and the optimiser's state suit. 0 up to release 0.5.0."""
    rescaling: float = 1.0
    """The factor by which its last step converted those."""
    phones: int = 0
    """The usual size of the rounds that `anchor` was found in. 0 up to release 0.5.0."""
    resumed_at: int = 0
    """Its `steps` when another optimiser last took over. Its trace and its variance are no older."""
    whitening: float = 0.0
    """The share of its last step that was whitened. 0 up to release 0.6.0."""
    setting: float = 0.0
    """The `learning.rate` that `rate` and `anchor` make up for. 0 up to release 0.7.0."""
    text: float = 0.0
    """The usual phone's tokens when `anchor` was found. 0 up to release 0.7.0."""
