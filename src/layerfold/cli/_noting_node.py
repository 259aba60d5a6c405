"""`python -m layerfold.cli._noting_node ROLE --config FILE`: a server whose draws of noise can be checked."""

from layerfold.cli import main

if __name__ == "__main__":
    from layerfold.sim.bench.noised_totals import note_the_draws

    note_the_draws()
    main()
