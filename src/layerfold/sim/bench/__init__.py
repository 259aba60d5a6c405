"""Takes generated load through a cluster, measures it, and verifies the round."""
