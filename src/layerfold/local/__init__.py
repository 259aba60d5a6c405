"""A whole cluster of real processes on one machine."""

from layerfold.local.cluster import MAKERS, LocalCluster, Placement
from layerfold.local.node import Node

__all__ = ["MAKERS", "LocalCluster", "Node", "Placement"]
