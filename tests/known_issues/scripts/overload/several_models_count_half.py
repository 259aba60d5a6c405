"""Two aggregators with 6% of a core each serve six models, and are offered four times what they can count.
The promise holds if they count 90% of that. --control offers 0.7 times it.

It needs root, nft, a writable cgroup for the processor and four quiet cores. About 160 s.
"""

from tests.known_issues.rigs import overload as rig


async def case(folder, control):
    async with rig.slow_cluster(folder, rig.options(threads=4, models=6)) as (_, fleet):
        most, multiple = await fleet.capacity(), 0.7 if control else 4
        counts = await fleet.play(f"{multiple}x", 80, 30, rate=multiple * most)
        rig.need(
            counts["came"] > 0.8 * multiple * most and counts["lag_ms"] < 200, "the generators fell behind"
        )
    share = counts["counted"] / (min(1, multiple) * most)
    return (
        share < 0.9,
        f"they can count {most:.0f} phones a second, and counted {share:.0%} of what they could",
    )


rig.main(case, 285)
