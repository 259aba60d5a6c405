"""`benchmarks/ledger_load.py` with claims that cost nothing: the most that one transaction a commit can save.

It is not safe. Run it with `python -m journal.experiments.no_claims 2`.
"""

from benchmarks import ledger_load
from layerfold.aggregator.counting.claims import Claims, _Tried


async def granted(*_) -> _Tried:
    return _Tried(True)


Claims._write = granted

if __name__ == "__main__":
    ledger_load.main()
