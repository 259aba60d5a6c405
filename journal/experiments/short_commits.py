"""The rival of ../longer-commits-first.md: the door, pace and early commits of 0.4.0, in the same model.

From the root: `python -m journal.experiments.short_commits STUDY...`, as for `benchmarks.admission`.
"""

import math
from collections import deque
from typing import NamedTuple

from benchmarks import admission, admission_model
from layerfold.aggregator.admission.gate import Admission
from layerfold.aggregator.admission.load import Load
from layerfold.aggregator.counting import speed as todays
from layerfold.aggregator.settings import AggregatorSettings

_ENOUGH_BYTES, _RECENT_BYTES = 200e6, 2e9
_KEPT = 0.75
"""Each commit weighs so much less than the next."""
_RUN, _FAR_FEWER, _NO_QUICKER = 4, 0.6, 0.75


class Commit(NamedTuple):
    seconds: float
    """From when it was due."""
    updates: int


class CommitSpeed:
    def __init__(self, settings: AggregatorSettings) -> None:
        self._settings = settings
        self.last_stored = 0.0, 0
        """How many seconds the last commit took to store, and how many bytes."""
        self._stored_s = self._stored_bytes = 0.0

        self.interval_s = settings.commit_interval_s
        """Between commits of the last one's size, unless they come early."""
        self.due_s = self.ended_s = -math.inf
        self.fixed_s = 0.0
        """What a commit takes however small it is, or 0 if that is unknown."""
        self._recent = deque[Commit](maxlen=_RUN)
        self._updates = self._covered_s = self._update_seconds = 0.0

    @property
    def bytes_per_s(self) -> int:
        """Or 0, until enough have been stored to tell."""
        is_clear = self._stored_bytes >= _ENOUGH_BYTES and self._stored_s
        return round(self._stored_bytes / self._stored_s) if is_clear else 0

    @property
    def last_bytes_per_s(self) -> float:
        return self.last_stored[1] / (self.last_stored[0] or math.inf)

    @property
    def last_s(self) -> float:
        return self._recent[-1].seconds if self._recent else 0.0

    @property
    def usual_s(self) -> float:
        """What the commit of a recent update took."""
        return self._update_seconds / self._updates if self._updates else 0.0

    @property
    def updates_per_s(self) -> float:
        """Time in which no commit was due does not count."""
        return self._updates / self._covered_s if self._updates else 0.0

    def stored(self, seconds: float, size_bytes: int) -> None:
        kept, self.last_stored = math.exp(-size_bytes / _RECENT_BYTES), (seconds, size_bytes)
        self._stored_s = kept * self._stored_s + seconds
        self._stored_bytes = kept * self._stored_bytes + size_bytes

    def counted(self, updates: int, due_s: float, now_s: float) -> None:
        """For a commit in an open round. A close slows every commit, which says nothing of the next round."""
        settings, recent, seconds = self._settings, self._recent, max(0.01, now_s - due_s)
        self.interval_s = settings.commit_interval_s
        if self.interval_s and updates >= settings.busy_updates:
            self.interval_s = max(self.interval_s, settings.busy_commit_interval_s)
        self._updates = _KEPT * self._updates + updates
        self._covered_s = _KEPT * self._covered_s + max(seconds, min(self.interval_s, due_s - self.due_s))
        self._update_seconds = _KEPT * self._update_seconds + updates * seconds
        self.due_s, self.ended_s, self.fixed_s = due_s, now_s, min(self.fixed_s, seconds)
        recent.append(Commit(seconds, updates))
        if len(recent) == _RUN and updates <= max(1, _FAR_FEWER * recent[0].updates):
            quickest_s = min(one.seconds for one in recent)
            if quickest_s > _NO_QUICKER * recent[0].seconds:  # As between sites: fewer phones do not help.
                self.fixed_s = quickest_s


_AIM_S = 1.3
"""For a commit. Heavy commits come early, so that keeps storage busy, and nearly every wait under 5 s."""
_OVER_FIXED, _OVER_OTHERS, _OF_INTERVAL, _LEAST_AIM_S = 1.4, 2, 0.6, 0.9
_STALLED_AIMS, _LATE, _AMPLE = 1.3, 1.5, 2
_BURST_S, _LEAST_PER_S = 0.5, 0.05
_IDLE_S = 4.0


class Commits:
    def __init__(self, speed: CommitSpeed) -> None:
        self.speed = speed
        self._waiting: dict[object, float] = {}
        self._per_s, self._credit, self._credited_s = math.inf, 0.0, 0.0
        self.others_s = 0.0
        """What the other servers' commits take, or 0 if that is unknown."""

    def usual_s(self, now_s: float) -> float:
        """What a commit has taken here of late, or 0 if there was none."""
        return self.speed.usual_s if now_s < self.speed.ended_s + _IDLE_S else 0.0

    def _aim_s(self) -> float:
        """It is shorter while other servers are quick, since steering phones to them is then free."""
        speed = self.speed
        aim_s = min(max(_AIM_S, _OVER_FIXED * speed.fixed_s), _OVER_OTHERS * (self.others_s or math.inf))
        return max(aim_s, _LEAST_AIM_S, _OF_INTERVAL * speed.interval_s)

    def _first_s(self) -> float:
        return next(iter(self._waiting.values()), math.inf)

    def were_late(self, since_s: float, now_s: float) -> bool:
        """One that is a little over the aim only because it is large is for this door to mend."""
        speed, aim_s = self.speed, self._aim_s()
        is_slow = speed.last_bytes_per_s * _LATE < (speed.bytes_per_s or math.inf)
        if speed.ended_s > since_s and speed.last_s > aim_s * (1 if is_slow else _LATE):
            return True
        return now_s - max(self._first_s(), speed.ended_s, speed.due_s + speed.interval_s) > _LATE * aim_s

    def has_room(self, seniority: float, now_s: float) -> bool:
        """A phone may run ahead of the rate by `seniority` bursts, so the first in line gets in first."""
        aim_s = self._aim_s()
        if now_s - self._first_s() > max(aim_s, self.speed.interval_s) + _STALLED_AIMS * aim_s:
            return False
        if self._per_s == math.inf:
            return True
        burst = 1 + self._per_s * _BURST_S
        self._credit = min(burst, self._credit + self._per_s * (now_s - self._credited_s))
        self._credited_s = now_s
        return self._credit + seniority * burst >= 1

    def let_in(self) -> None:
        self._credit -= self._per_s < math.inf

    def arrived(self, upload: object, now_s: float) -> None:
        """Its last byte has."""
        self._waiting[upload] = now_s

    def answered(self, upload: object, is_counted: bool) -> None:
        del self._waiting[upload]
        if is_counted and self.speed.usual_s:
            room = self._aim_s() / self.speed.usual_s
            # Commits that are quick because few phones came are no sign that fewer could.
            least_per_s = self._per_s if room > _AMPLE and self._per_s < math.inf else _LEAST_PER_S
            self._per_s = max(least_per_s, self.speed.updates_per_s * math.sqrt(room))


_PROBE = 1.5
_CAUTION = 0.4
"""A phone that is kept out tries many times, so the pace falls only with a root of the share let in."""
_LEAST_SHARE = 0.02


class Pace:
    def __init__(self, load: Load) -> None:
        self._load, self._totals = load, (0, 0, 0)
        self._let_in = self._kept_out = self._counted = 0.0
        """Uploads of late, each fading with time."""
        self._carried_per_s, self._kept_out_before = math.inf, 0

    def new_round(self) -> None:
        """Those who were kept out have gone. A limit is remembered until a round keeps nobody out."""
        if self._load.kept_out == self._kept_out_before:
            self._carried_per_s = math.inf
        self._kept_out, self._kept_out_before = 0.0, self._load.kept_out

    def per_s(self, most_per_s: float, seconds: float, memory_s: float) -> float:
        """Phones that should return each second. `seconds` have passed since the last call."""
        load, kept = self._load, math.exp(-seconds / memory_s)
        before, self._totals = self._totals, (load.let_in, load.kept_out, load.counted)
        self._let_in, self._kept_out, self._counted = (
            recent * kept + now - then
            for recent, now, then in zip(
                (self._let_in, self._kept_out, self._counted), self._totals, before, strict=True
            )
        )
        share_out = self._kept_out / (self._kept_out + self._let_in + 1)
        counted_per_s, carried_per_s = self._counted / memory_s, min(self._carried_per_s, most_per_s)
        # Only a server that keeps phones out shows its limit. One that does not shows a part of it.
        carried_per_s += (counted_per_s - carried_per_s) * (1 - kept) * share_out**2
        self._carried_per_s = max(carried_per_s, counted_per_s, _LEAST_SHARE * most_per_s)
        if self._carried_per_s >= most_per_s:
            self._carried_per_s = math.inf
        return float(_PROBE * self._carried_per_s * (1 - share_out) ** _CAUTION)


# The rest fits those to today's calls.


class Speed(CommitSpeed):
    @property
    def last(self):
        return todays.Commit(self._recent[-1].updates if self._recent else 0, 0.0, self.last_s, self.ended_s)

    def counted(self, updates, _share_of_sums, due_s, now_s):
        super().counted(updates, due_s, now_s)
        self.door.arrived(None, now_s)
        self.door.answered(None, is_counted=True)


class Door(Commits):
    usual_s = property(lambda self: self.speed.usual_s)

    def __init__(self, settings):
        super().__init__(Speed(settings))
        self.speed.door, self.waiting = self, self._waiting

    def latest_s(self, since_s, now_s):
        return 0.0  # The model's downloads share no link with commits.

    def admits(self, seniority, now_s):
        if has_room := self.has_room(seniority, now_s):
            self.let_in()
        return has_room


class ShortCommits(Load):
    def __init__(self, settings):
        super().__init__(settings)
        self.commits, self.pace, self.most_per_s = Door(settings), Pace(self), math.inf
        self.counted = 0

    let_in = property(lambda self: self._pace.let_in)
    kept_out = property(lambda self: self._pace.kept_out)

    def plan(self, settings):
        super().plan(settings)
        self.pace.new_round()

    def slowest_stage(self, seconds, now_s):
        per_s = self.pace.per_s(self.most_per_s, seconds, self.uploads.allowed_s / 2)
        if self.downloads.holds(1, self) or now_s < self._download_kept_out_s + 2.5:
            return "downloads", 0.0
        return self._kept_out_by, per_s if self._is_paced else math.inf


class Rule(Admission):
    def counted(self, *arguments):
        super().counted(*arguments)
        self._load.counted += 1

    def _plan_places(self, view, current, *rest):
        self._load.most_per_s = current.quota.most_per_s(len(view.members))
        return super()._plan_places(view, current, *rest)


def early_interval_s(cluster, server):
    settings, last = admission_model.SERVER, server.load.commits.speed.last
    if len(server.waiting) >= settings.busy_updates:
        return settings.busy_commit_interval_s
    storing_s = len(server.waiting) * (last.seconds - cluster.commit_latency_s) / max(1, last.updates)
    return settings.commit_interval_s / (4 if storing_s > 0.2 * settings.commit_interval_s else 1)


if __name__ == "__main__":
    admission_model.Cluster.interval_s = early_interval_s
    admission.main(rule=Rule, load=ShortCommits)
