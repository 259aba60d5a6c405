"""`python -m tests.kit.scoped ROLE --config FILE`: an aggregator serves the scope that lies beside FILE."""

import sys
from pathlib import Path

from layerfold.aggregator import server
from layerfold.cli import main
from layerfold.storage import Cluster, scopes

usual = server.serve


async def serve(settings, cluster):
    noted = Path(sys.argv[-1]).with_name("scope")
    own = scopes.of(cluster.ledger, cluster.blobs, noted.read_text() if noted.exists() else "")
    await usual(settings, Cluster(*own, cluster.peers))


if __name__ == "__main__":
    server.serve = serve
    main()
