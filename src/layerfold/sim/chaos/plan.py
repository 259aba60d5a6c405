"""What a run is asked to do, and what it reports."""

from collections.abc import Sequence

from msgspec import Struct

from layerfold.sim.chaos.crowd import CHECK_INS_PER_S, STALL_S

PLACED_MODELS = 4


class Plan(Struct, frozen=True, kw_only=True):
    seed: int
    seconds: float
    storage_nodes: int
    faults: Sequence[str] = ("*",)
    """Patterns for the names of the faults to draw."""
    check_ins_per_s: float = CHECK_INS_PER_S
    stall_s: float = STALL_S
    private: bool = False
    masked: bool = False
    models: int = 1
    """That last the whole run. With several, one more comes and goes."""
    upgrade: bool = False
    """Between the faults, go to a made-up next release and back, and then finish that upgrade."""
    plant: str | None = None
    """A bug to put in the aggregators, which the checker must then find."""

    @property
    def aggregators(self) -> int:
        """Placement leaves a model off a server only if there are three servers and enough models."""
        return 2 + self.seed // 3 % 2 + (self.models >= PLACED_MODELS)

    @property
    def logs(self) -> bool:
        """Whether most commits store logs, although this model's sums are smaller."""
        return self.seed % 4 != 3

    @property
    def tls(self) -> bool:
        """Off loopback, a key holder takes nothing else."""
        return self.seed % 5 == 4 or self.masked


class Report(Struct, kw_only=True):
    seed: int = 0
    storage_nodes: int = 0
    acknowledged: int = 0
    receipts_unchecked: int = 0
    """Their model's last reading could not be finished."""
    versions: int = 0
    faults_fired: int = 0
    violations: int = 0
    stall: str | None = None
    details: list[str] = []
    """The first few violations."""
    promises_broken: list[str] = []
    longest_gap_s: float = 0.0
    """The longest time without a new receipt."""
    longest_wait_s: float = 0.0
    """The longest that one phone tried until it had a receipt or a final refusal, in any lasting model."""
    slowest_recovery: tuple[float, str] = (0.0, "")
    """Seconds from healing a fault until every node was ready and a new round was published."""
    layers_stepped: int = 0
    layers_carried_over: int = 0
    layers_not_recomputed: int = 0
    largest_bucket: int = 0
    """In phones, of those whose mean was recomputed."""
    files_swept: int = 0
    """Each was checked to be of the model that was being swept."""
    faults: dict[str, int] = {}
    faults_unconfirmed: list[str] = []
    """Injected, and not seen to fire. They are not counted."""
    faults_left_out: list[str] = []
    answers: dict[str, int] = {}
    kept: str | None = None
    """The folder of the record and the logs."""

    @property
    def passed(self) -> bool:
        return not (self.violations or self.stall or self.receipts_unchecked)
