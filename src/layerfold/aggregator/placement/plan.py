"""Chooses each model's servers, and changes an earlier choice as little as it can. No I/O.

A model's *homes* invite its phones and count their updates. Its *standby* is in another site, and takes
over when they fail.
"""

import math
from collections import defaultdict
from collections.abc import Mapping

from layerfold.protocol.records import Place, Placement

_PART = 0.6
"""Of a server's fair load. A model is split until each home has no more of it than this."""
_LARGEST_KEPT_PART, _SMALLEST_KEPT_PART = 0.9, 0.4
"""Between these a model keeps its number of homes, so a load that wavers moves nothing."""
_TOLERATED = 1.25
"""A server may have so many times its fair load before a model moves off it."""
_LEAST_GAIN = 0.1
"""In fair loads. A move that relieves the busiest server by less is not worth its replay of memory."""
_STANDBYS_APART = 0.15
"""In fair loads: how much more one server may inherit of another than it need, before a standby changes."""


def _homes_wanted(load: float, fair: float, now: int, servers: int) -> int:
    is_small_enough = now and load / now <= _LARGEST_KEPT_PART * fair
    if is_small_enough and (now == 1 or load / (now - 1) >= _SMALLEST_KEPT_PART * fair):
        return now
    return max(1, min(servers, math.ceil(load / (_PART * fair))))


class _Draft:
    def __init__(self, sites: Mapping[str, str], loads: Mapping[str, float], old: Placement) -> None:
        self._sites = {name: site or f"/{name}" for name, site in sorted(sites.items())}
        self._loads = dict(sorted(loads.items(), key=lambda item: (-item[1], item[0])))
        self._fair = sum(loads.values()) / len(sites)
        before = {scope: old.get(scope, Place(())) for scope in self._loads}
        self._homes = {scope: [one for one in its.homes if one in sites] for scope, its in before.items()}
        self._standbys = {scope: its.standby for scope, its in before.items() if its.standby in sites}
        self._wanted = {
            scope: _homes_wanted(load, self._fair, min(len(sites), len(before[scope].homes)), len(sites))
            for scope, load in self._loads.items()
        }

    def _part(self, scope: str) -> float:
        return self._loads[scope] / self._wanted[scope]

    def _carried(self) -> dict[str, float]:
        carried = dict.fromkeys(self._sites, 0.0)
        for scope, homes in self._homes.items():
            for name in homes:
                carried[name] += self._part(scope)
        return carried

    def fill_homes(self) -> None:
        """A model that has lost every home goes to its standby, which has taken it over already."""
        for scope, homes in self._homes.items():
            if not homes and scope in self._standbys:
                homes.append(self._standbys.pop(scope))
            del homes[self._wanted[scope] :]
        carried = self._carried()
        for scope, homes in self._homes.items():
            while len(homes) < self._wanted[scope]:
                homes.append(
                    name := min((one for one in carried if one not in homes), key=carried.__getitem__)
                )
                carried[name] += self._part(scope)

    def even_out_homes(self) -> None:
        """Each move lowers the busiest server's load by `_LEAST_GAIN` at least, so this ends."""
        while move := self._best_move():
            scope, source, target = move
            self._homes[scope][self._homes[scope].index(source)] = target
            if self._standbys.get(scope) == target:
                self._standbys[scope] = source

    def _best_move(self) -> tuple[str, str, str] | None:
        carried = self._carried()
        busiest = max(carried, key=carried.__getitem__)
        is_one_spare = min(carried.values()) * _TOLERATED**2 < self._fair
        if carried[busiest] <= _TOLERATED * self._fair and not is_one_spare:
            return None
        moves = [
            (max(carried[busiest] - self._part(scope), carried[target] + self._part(scope)), scope, target)
            for scope, homes in self._homes.items()
            if busiest in homes
            for target in carried
            if target not in homes
        ]
        peak, scope, target = min(moves, default=(math.inf, "", ""))
        gain = carried[busiest] - peak
        if gain <= 0 or gain < min(_LEAST_GAIN * self._fair, (carried[busiest] - carried[target]) / 8):
            return None
        return scope, busiest, target

    def _may_stand_by(self, scope: str) -> list[str]:
        """Nobody need, once the homes are in two sites. With one site, any other server will do."""
        homes = self._homes[scope]
        used = {self._sites[name] for name in homes}
        elsewhere = [name for name, site in self._sites.items() if site not in used]
        if len(used) > 1 or (len(homes) > 1 and not elsewhere):
            return []
        return elsewhere or [name for name in self._sites if name not in homes]

    def choose_standbys(self) -> None:
        """A server's models have their standbys all over, so that its loss overloads no other."""
        allowed = {scope: self._may_stand_by(scope) for scope in self._homes}
        self._standbys = {scope: name for scope, name in self._standbys.items() if name in allowed[scope]}
        heirs = defaultdict[str, dict[str, float]](lambda: dict.fromkeys(self._sites, 0.0))
        for scope, name in self._standbys.items():
            heirs[self._homes[scope][0]][name] += self._loads[scope]
        for scope, names in allowed.items():
            inherited = heirs[self._homes[scope][0]]
            load = self._loads[scope]
            now = self._standbys.get(scope)
            least = min(names, key=inherited.__getitem__, default=None)
            if now and least and inherited[now] - load <= inherited[least] + _STANDBYS_APART * self._fair:
                continue
            if now:
                inherited[now] -= load
            if least:
                inherited[least] += load
                self._standbys[scope] = least

    def table(self) -> Placement:
        return {
            scope: Place(tuple(homes), self._standbys.get(scope, ""))
            for scope, homes in sorted(self._homes.items())
        }


def place(sites: Mapping[str, str], loads: Mapping[str, float], old: Placement) -> Placement:
    """`sites` has each server that can serve, by name. One with no site is taken to be alone in its own.

    `loads` are by scope, in any one unit, and above 0. One model needs no table, and nor does a
    cluster that has only ever had one server.
    """
    if len(loads) < 2 or len(sites) < (1 if old else 2):
        return {}
    draft = _Draft(sites, loads, old)
    draft.fill_homes()
    draft.even_out_homes()
    draft.choose_standbys()
    return draft.table()
