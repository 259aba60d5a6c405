# ruff: noqa
"""verify.py POOLS FETCHED NAME...: `layerfold bench verify`, with the pools of payloads kept between rounds."""

import asyncio, gzip, sys
from pathlib import Path
import msgspec
from layerfold.sim.bench import several
from layerfold.sim.bench.load import Record, by_model
from layerfold.sim.phones.payloads import write_pool

Path(sys.argv[1]).mkdir(exist_ok=True)
for name in sys.argv[3:]:
    found = by_model(
        msgspec.json.decode(line, type=Record)
        for path in Path(sys.argv[2]).glob(f"*/slice-{name}.json.gz")
        for line in gzip.decompress(path.read_bytes()).splitlines()
    )
    pools = {model: Path(sys.argv[1], model) for model in found}
    for model, record in found.items():
        if not pools[model].exists():
            write_pool(pools[model], record.manifest.layout, record.wire, record.seed)
    result = asyncio.run(several.verified_figures(found, pools))
    print(
        name,
        {
            key: result[key]
            for key in (
                "models",
                "verified",
                "totals_recomputed",
                "acknowledged",
                "problems",
                "on_time_counted_share",
            )
        },
        flush=True,
    )
