"""The conditions of a run. Servers take different paths in each, and owe the same promises."""

from dataclasses import dataclass, field

TINY = [(3, 5), (70, 90), (33, 1), (17, 65), (120, 31), (40, 40)]
# Four blocks of 2 to 4 MB, among tiny ones. With its bias, the third is exactly 2 MiB.
LARGE = [(3, 5), (515, 1031), (33, 1), (64, 8191), (101, 9901), (37, 20011)]
# A log of a few packed updates is much smaller than these layers' sums.
EVEN = [(300, 701), (515, 400), (33, 7001), (640, 333), (101, 1999), (450, 450)]
# Large enough to be cut into pieces, and small enough for each of 15 nodes to keep every version.
MEDIUM = [(150, 301), (215, 200), (33, 1501), (320, 133), (101, 499), (200, 200)]
QUICK_ROUNDS = {"goal": 20, "deadline_s": 3, "phone_s": 3}
# Long enough for a slow body to be counted, and for a busy commit interval to pass.
LONG_ROUNDS = {"goal": 40, "deadline_s": 6, "phone_s": 6}
CROWDED_ROUNDS = {"goal": 300, "deadline_s": 6, "phone_s": 6}
HURRIED = {"commit_interval_s": 0.05, "busy_commit_interval_s": 0.1, "poll_s": 0.1, "fence_after_s": 1}
HURRIED |= {"flush_s": 0.5, "give_up_s": 5, "idle_s": 2, "resume_s": 3}
BRISK = {"commit_interval_s": 0.4}
CHANGES = ("add_and_retire", "move_ledger", "add_and_retire", "replace_a_ledger_node")
FULL_DISKS = ("fill_minority", "brim_minority", "fill_majority", "brim_everything", "lose_beside_the_full")
# The largest update is 11 MB.
CRAMPED = {"memory_mb": 32, "spool_mb": 160}


@dataclass(frozen=True)
class Variant:
    tls: bool
    blocks: list
    round: dict
    phones: int
    aggregator: dict = field(default_factory=dict)
    lean_share: float = 0.4
    private_versions: int = 3
    # For an even seed and an odd one: storage nodes, the ledger's own nodes, and aggregators.
    sizes: tuple = ((3, 0, 2), (5, 0, 3))
    # Faults of storage that come first, in this order.
    changes: tuple = ()
    # In place of the usual series. Every server then has a disk of its own, which can be made full.
    storage_faults: tuple = ()

    def counts(self, seed):
        return dict(zip(("storage", "ledger", "aggregator"), self.sizes[seed % 2], strict=True))


VARIANTS = {
    "tiny": Variant(True, TINY, QUICK_ROUNDS, 40),
    "hurried": Variant(False, TINY, QUICK_ROUNDS, 40, HURRIED, sizes=((5, 0, 2), (7, 0, 3))),
    "crowd": Variant(False, TINY, CROWDED_ROUNDS, 400),
    "lean": Variant(True, EVEN, LONG_ROUNDS, 40, BRISK, lean_share=0.85),
    "wide": Variant(True, MEDIUM, LONG_ROUNDS, 40, BRISK, lean_share=0.85, sizes=((9, 3, 3), (15, 5, 4))),
    "changing": Variant(
        True, MEDIUM, LONG_ROUNDS, 40, BRISK, lean_share=0.85, sizes=((9, 0, 3), (5, 0, 3)), changes=CHANGES
    ),
    "full": Variant(
        True, MEDIUM, LONG_ROUNDS, 40, BRISK, sizes=((3, 0, 2), (5, 3, 3)), storage_faults=FULL_DISKS
    ),
    "private": Variant(True, TINY, QUICK_ROUNDS, 40, lean_share=0.85, private_versions=25),
    "large": Variant(False, LARGE, LONG_ROUNDS, 80),
    "cramped": Variant(False, LARGE, LONG_ROUNDS, 80, CRAMPED | HURRIED),
    "cramped-tls": Variant(True, LARGE, LONG_ROUNDS, 80, CRAMPED),
}
