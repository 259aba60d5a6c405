"""Rivals of the rule for overload, in the same model. See ../slowest-stage.md.

From the root: `python -m journal.experiments.admission_variants`.
"""

import math

from layerfold.aggregator.load import Load

from benchmarks.admission import USUAL, show
from benchmarks.admission_model import LEAN, Cluster, WalkIns, play
from layerfold.aggregator.admission.gate import Admission


class Unheeding(Admission):
    """Invitations follow the clock."""

    def _slowest_stage(self, current, servers, seconds, now_s):
        return "uploads", math.inf


class StopAndGo(Admission):
    """Nobody is invited while a door is shut, and nothing is remembered."""

    _kept_out, _kept_out_s = 0, -math.inf

    def _slowest_stage(self, current, servers, seconds, now_s):
        if self._load.kept_out > self._kept_out:
            self._kept_out, self._kept_out_s = self._load.kept_out, now_s
        is_shut = self._load.downloads_wait(now_s) or now_s < self._kept_out_s + 2
        return "uploads", 0.0 if is_shut else math.inf


class NoDoors(Load):
    """It notes whom it would keep out, and lets everyone in."""

    def has_room_for_download(self, now_s, threads_are_behind=False):
        return super().has_room_for_download(now_s) or True

    def has_room_for_upload(self, invited_s, was_begun, now_s):
        if not super().has_room_for_upload(invited_s, was_begun, now_s):
            self.let_in -= 1
        return True


VARIANTS = {
    "the clock alone": {"rule": Unheeding, "load": NoDoors},
    "doors alone": {"rule": Unheeding},
    "pace alone": {"load": NoDoors},
    "doors, stop and go": {"rule": StopAndGo},
    "doors and pace": {},
}

if __name__ == "__main__":
    for stage, times in ("storage", 3), ("storage", 1.5), ("download", 3):
        print(f"\n{stage} at 1/{times} (at best {USUAL.goal / USUAL.invite_s / times * 545:.0f})")
        for name, variant in VARIANTS.items():
            cluster = Cluster(USUAL, 3, **variant)
            cluster.sizes_mb = LEAN
            cluster.capacity_per_s = {stage: USUAL.goal / USUAL.invite_s / times}
            show(name, play(cluster, [WalkIns(cluster, 24)], 2))
