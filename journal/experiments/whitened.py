"""The `layerfold` command with every block's step wholly whitened: `whitened.py bench --warm-up ...`.

Real training with thousands of phones whitens every block. The bench's rounds never qualify, since each is a
first round or repeats its payloads. The second round's close reads the covariances that the first one stored.
"""

import os
import sys
from pathlib import Path

if "bench" in sys.argv:
    from layerfold.sim.bench import local

    os.environ["PYTHONPATH"] = str(Path(__file__).resolve().parent)
    local.Bench.__init__.__kwdefaults__["module"] = "whitened"
elif "aggregator" in sys.argv:
    from layerfold.learning import whitening

    whitening.most_share = lambda layer, examples: float(whitening.is_affordable(layer))
    whitening.next_share = lambda last, steps, most, steadiness: most

if __name__ == "__main__":
    from layerfold.cli import main

    main()
