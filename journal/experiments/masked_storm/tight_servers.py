"""A server for which the storm's models are of full size, and the whole cluster has room for one close."""

from layerfold.aggregator.closing import queue
from layerfold.cli import main

queue._ROOM_VALUES, queue._LEAST_VALUES = 4_000, 1
main()
