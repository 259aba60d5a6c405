"""One flat-out round on one aggregator's cores, in one line.  one_machine.py PYTHON WORKERS [BENCH OPTIONS]

The aggregator runs on that interpreter, which must have this checkout installed. With more than one worker it
is worker_processes.py. Everything else runs on this script's interpreter.
"""

import contextlib
import io
import json
import sys
from pathlib import Path

from layerfold.cli import main
from layerfold.local import cluster

python, workers, *options = sys.argv[1:]
real_node = cluster.Node


def node(name, url, folder, command, *rest):
    if name.startswith("aggregator"):
        at, script = command.index(sys.executable), Path(__file__).with_name("worker_processes.py")
        module = [str(script), workers] if workers != "1" else command[at + 1 : at + 3]
        command = [*command[:at], str(Path(python).absolute()), *module, *command[at + 3 :]]
    return real_node(name, url, folder, command, *rest)


cluster.Node = node
sys.argv = ["layerfold", "bench", "--lean", "--tls", "--json", *options]
with contextlib.redirect_stdout(said := io.StringIO()), contextlib.suppress(SystemExit):
    main()
got = json.loads(said.getvalue())
parts = got["aggregator_core_seconds_by_thread"] | got["core_seconds_by_role"]
print(
    f"{python} x{workers}: {got['acknowledged'] / got['round_seconds']:.0f}/s,",
    f"{got['server_core_seconds']:.1f} core-s ({' '.join(f'{k[:4]} {v:.1f}' for k, v in parts.items())}),",
    f"p99 {got['receipt_p99_seconds']:.2f}, close {got['close_seconds']:.1f},",
    f"phones {got['generator']['core_seconds']:.0f}, {got['peak_memory_gb']['aggregator']:.2f} GB,",
    "verified" if got["verified"] else "WRONG",
)
