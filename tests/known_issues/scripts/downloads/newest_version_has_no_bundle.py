"""An idle aggregator with twice the memory that its model needs is asked for each bundle of the latest version.

It may say "try again", but not `not_found`. In the control it has eight times the memory that it needs.
"""

from tests.known_issues.rigs import overload as rig


async def case(folder, control):
    async with rig.Cluster(folder, aggregators=1, settings={"memory_gb": 6 if control else 1.5}) as cluster:
        await cluster.load(layers=4, width=1120)
        [url] = cluster.urls
        invitation, heard = await cluster.invitation(url), {}
        for kind in "int6", "bfloat16", "float32", "average", "int8":
            path = f"{invitation['files_url']}{invitation['base']['manifest']}.{kind}"
            heard[kind] = (await rig.http(url, "GET", path)).reason
        least = max(said["least_bytes"] for said in cluster.events(cluster.aggregators[0], "memory_shared"))
        return "not_found" in heard.values(), f"the model needs {least / 1e9:.2f} GB; its bundles got {heard}"


rig.main(case)
