"""Load, faults and a checker: the instrument that would show a promise to be false."""
