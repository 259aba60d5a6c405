"""How version and release numbers skip those that a restore or a rescue may have lost. No I/O.

Nothing that survives can know what came after it, but the clock can bound that. Numbers start at 0 or at the
Unix millisecond of a jump, and each further one takes a synced ledger write and more than a millisecond. So
none has caught up with a clock that is right. What is known to have been used counts whatever the clock says.
"""

LEAST_JUMP = 1000
_SLACK_MS = 10 * LEAST_JUMP
"""Jumps in quick succession get a little ahead of a clock that is right."""
_SPREAD = 10**6
_FIRST_FROM_A_CLOCK = 10**12


def is_behind(date_s: float, used: int) -> bool:
    return date_s * 1000 + _SLACK_MS < used


def after_jump(used: int, date_s: float) -> int:
    """Under a clock that is behind, two jumps from the same old disk must still not land on one number."""
    date_ms = int(date_s * 1000)
    return max(date_ms, used + LEAST_JUMP + (date_ms % _SPREAD if is_behind(date_s, used) else 0))


def may_have_jumped(earlier: int, later: int) -> bool:
    """If not, each number between these two was one round's, on one line of history."""
    return later >= _FIRST_FROM_A_CLOCK and later - earlier >= LEAST_JUMP
