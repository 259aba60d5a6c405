"""Unequal fleets, each against its twin. It prints one line for each fleet and seed, and fails on a breach.

python -m benchmarks.fleets.grid [--seeds 0 1 2] [--only 'pusher*'] [--workers 5]
"""

import argparse
import fnmatch
import itertools
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

from benchmarks.fleets.course import Fleet, Maker, breaches, with_twin
from benchmarks.fleets.words import HEAD

_TOP = HEAD - 1
_NINE = 36, 24, 16, 10, 8, 6, 4, 3, 2
_NIGHTS, _DAYS = (tuple(range(at, at + 12) for at in range(first, 200, 24)) for first in (12, 24))


def _sized(*phones, **alike):
    return tuple(Maker(count, **alike) for count in phones)


def _recipe(steps, window=4):
    return {"recipe": {"steps": steps, "window": window}}


def _rate(rate):
    return {"learning": {"rate": rate}}


_PUSHER = Maker(18, push=0.5)
_EITHER_WAY = {
    "one maker": Fleet(_sized(48)),
    "two makers, 9 to 1": Fleet(_sized(90, 10)),
    "three alike": Fleet(_sized(18, 18, 18)),
    "three, one small": Fleet(_sized(60, 12, 59)),
    "nine sizes": Fleet(_sized(*_NINE)),
    "large maker has more text": Fleet((Maker(44, sequences=3), *_sized(*[10] * 8)), rounds=60),
    "large maker has less text": Fleet((Maker(48), *_sized(12, 12, sequences=16)), rounds=60),
    "cheap maker of three": Fleet((Maker(18, _TOP, tilt=1), *_sized(18, 18, tilt=1))),
    "cheap maker of nine": Fleet((Maker(40, _TOP, tilt=1), *_sized(*[10] * 8))),
    "two small cheap makers": Fleet((Maker(180), *_sized(5, 5, reach=_TOP)), rounds=100),
    "two of nine reach the bottom": Fleet((*_sized(12, 12), *_sized(*[12] * 7, reach=1)), rounds=100),
    "cheap makers reach only the head": Fleet((Maker(18, HEAD, tilt=1), *_sized(18, 18, tilt=1))),
    "budgets go by maker": Fleet((Maker(36, budget=2), Maker(24, budget=3), Maker(18))),
    "day and night": Fleet((*_sized(18, 12, away=_NIGHTS), *_sized(18, 12, away=_DAYS), Maker(12))),
    "large maker joins late": Fleet((Maker(40, away=(range(80),)), *_sized(12, 12, 12))),
    "pusher of three": Fleet((*_sized(18, 18), _PUSHER)),
    "pusher of four": Fleet((*_sized(18, 18, 18), _PUSHER)),
    "pusher of nine": Fleet((*_sized(*[12] * 8), replace(_PUSHER, phones=12)), rounds=100),
    "large pusher": Fleet((*_sized(60, 12), replace(_PUSHER, phones=59))),
    "pusher beside a cheap maker": Fleet((Maker(18), Maker(18, _TOP), _PUSHER)),
    "pusher beside a maker that leaves": Fleet((Maker(18), Maker(18, away=(range(70, 110),)), _PUSHER)),
    "large maker sends outsized deltas": Fleet((Maker(36), Maker(36, times=1e4), *_sized(10, 10, 10)), 60),
}
_THREE = _sized(16, 16, 16)
FLEETS = {
    **_EITHER_WAY,
    **{f"{name}, masked": replace(fleet, has_masks=True) for name, fleet in _EITHER_WAY.items()},
    "fewer steps": Fleet(_THREE, 220, changes={1: _recipe(16), 151: _recipe(1)}),
    "shorter windows": Fleet(_THREE, 220, changes={1: _recipe(4, 32), 151: _recipe(4, 2)}),
    "cautious start": Fleet(_THREE, 200, changes={1: _rate(0.1), 101: _rate(1)}),
    "bold start": Fleet(_THREE, 200, changes={1: _rate(10), 101: _rate(1)}),
}


def _line(name, seed):
    course, twin = with_twin(fleet := FLEETS[name], seed)
    broken = breaches(fleet, course, twin)
    figures = (
        f"loss {course.losses[-1]:.3f}, twin {twin.losses[-1]:.3f}, gain {course.gain / twin.gain:.2f}, "
        f"rise {course.rise:.3f}, named {dict(course.blamed)}"
    )
    return f"{name:44} seed {seed}: {figures}: {', '.join(broken).upper() or 'holds'}", bool(broken)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0])
    parser.add_argument("--only", nargs="+", default=["*"])
    parser.add_argument("--workers", type=int)
    given = parser.parse_args()
    names = [name for name in FLEETS if any(fnmatch.fnmatch(name, one) for one in given.only)]
    broken = 0
    with ProcessPoolExecutor(given.workers) as pool:
        for line, is_broken in pool.map(_line, *zip(*itertools.product(names, given.seeds), strict=True)):
            print(line, flush=True)
            broken += is_broken
    raise SystemExit(f"{broken} of {len(names) * len(given.seeds)} broke a bound" if broken else 0)
