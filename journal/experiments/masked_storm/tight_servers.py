"""A server for which the storm's models are of full size, and the whole cluster has room for one close."""

from layerfold.aggregator.closing import cluster_turns, turns
from layerfold.aggregator.http import asking_turns
from layerfold.cli import main

turns.FULL_SIZE_VALUES = cluster_turns.FULL_SIZE_VALUES = 12_000
asking_turns.LEAST_VALUES = 1
cluster_turns._ROOM_VALUES = 18_000
main()
