"""What the other processes say, from their beats or from the leader's digest."""

from collections import Counter, deque

from msgspec.structs import replace

from layerfold.aggregator.state.digest import Counts, Digest
from layerfold.aggregator.state.others import Others, pool
from layerfold.aggregator.state.view import View
from layerfold.protocol import records
from layerfold.protocol.records import Beat, Traffic

_BEATS_REMEMBERED = 256
_NOBODY = "-"


def _without(total: Others, own: Others) -> Others:
    return Others(
        invited=Counter(total.invited) - Counter(own.invited),
        mine_heard=sum(own.invited.values()),
        trips=max(0, total.trips - own.trips),
        trips_s=max(0.0, total.trips_s - own.trips_s),
        away=Counter(total.away) - Counter(own.away),
        fleet=total.fleet,
        early=total.early,
        winners=total.winners,
        let_in=total.let_in,
        waiting=total.waiting,
        check_ins_per_s=max(0.0, total.check_ins_per_s - own.check_ins_per_s),
        committing=max(0, total.committing - own.committing),
        commits_s=max(0.0, total.commits_s - own.commits_s),
    )


class Pooling:
    def __init__(self, process: str) -> None:
        self._process = process
        self._round, self._invited = 0, dict[str, int]()
        """Process/maker -> the most invitations that it has told of in that round, dead or alive."""
        self._said: deque[tuple[int, Beat, Traffic]] = deque(maxlen=_BEATS_REMEMBERED)
        """The revision at which each of this process's beats landed, the beat, and its traffic then."""

    def others(self, view: View) -> Others:
        """Give this every view."""
        self._hear(view)
        if view.is_whole or view.digest is None:
            return self._pooled(view, self._process)
        said = (one for one in reversed(self._said) if one[0] <= view.digest.revision)
        _, beat, traffic = next(said, (0, Beat(), Traffic()))
        return _without(view.digest.pooled, pool([beat], [traffic], self._round, _NOBODY))

    def digest(self, view: View, counts: Counts, keeps_all: bool) -> Digest:
        """`view` must be whole, and the last that `others` was given."""
        pooled, kept = self._pooled(view, _NOBODY), dict(self._invited) if keeps_all else self._gone(view)
        return Digest(self._round, view.revision, counts, pooled, kept, view.awaits_resends)

    def _gone(self, view: View) -> dict[str, int]:
        """The invitations that no beat tells of any more, which a process that starts now must be told."""
        speaking = {beat.process for beat in view.beats.values()}
        return {key: n for key, n in self._invited.items() if key.partition("/")[0] not in speaking}

    def _pooled(self, view: View, without: str) -> Others:
        remembered = Beat(round=self._round, invited=self._invited)
        return pool([*view.beats.values(), remembered], view.traffic.values(), self._round, without)

    def _hear(self, view: View) -> None:
        if self._round != view.round.number:
            self._round, self._invited = view.round.number, {}
        told = [beat.invited for beat in view.beats.values() if beat.round == self._round]
        for invited in (*told, view.digest.gone if view.digest else {}):
            for key, count in invited.items():
                self._invited[key] = max(count, self._invited.get(key, 0))
        for incarnation, beat in view.beats.items():
            revision = view.revision_of(records.BEAT + incarnation)
            if beat.process == self._process and not (self._said and self._said[-1][0] >= revision):
                own = {key: n for key, n in beat.invited.items() if key.partition("/")[0] == self._process}
                traffic = view.traffic.get(incarnation, Traffic())
                self._said.append((revision, replace(beat, invited=own), traffic))
