"""Every fault that a run can draw. Each stays within what the promises cover.

A fault that leaves an aggregator and a majority of storage nodes in good health is often held until a
round has been published around it. The others heal after a time that the seed sets.
"""

from layerfold.sim.chaos.faults import (
    disks,
    holders,
    ledger,
    membership,
    models,
    operators,
    partitions,
    pieces,
    placement,
    processes,
    sites,
    steps,
    strangers,
)

FAULTS = (
    *processes.FAULTS,
    *partitions.FAULTS,
    *disks.FAULTS,
    *ledger.FAULTS,
    *sites.FAULTS,
    *pieces.FAULTS,
    *membership.FAULTS,
    *steps.FAULTS,
    *strangers.FAULTS,
    *operators.FAULTS,
    *holders.FAULTS,
    *models.FAULTS,
    *placement.FAULTS,
)
