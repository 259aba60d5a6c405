"""How aggregators hand each other sums at a close. Nothing is promised of it: storage is the fallback."""
