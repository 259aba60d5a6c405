"""`python -m layerfold.cli._noting_node ROLE --config FILE`: a server whose draws of noise can be checked."""

import os

from layerfold.cli import main

if __name__ == "__main__":
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # `main` would, but NumPy is loaded before it runs.
    from layerfold.sim.bench.noised_totals import note_the_draws

    note_the_draws()
    main()
