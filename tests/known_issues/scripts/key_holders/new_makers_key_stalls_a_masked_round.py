"""Maker b changes its key as docs/makers.md says: the operator and every holder add the new one. The open
round has counted nobody, and only b's phones come, with tokens of the new key. Rounds must go on, or else
`status` must say that the key is why they do not. --rotate replaces the key with `makers rotate`. --control
keeps the old key.

About 90 s.
"""

import sys

from tests.known_issues.rigs.history import Cluster, fate, main, need, new_key, public, say


async def case(folder, control):
    async with Cluster(folder, holders=3) as cluster:
        await cluster.load()
        need(await cluster.invites(), "round 1 invited nobody")
        old = key = cluster.maker_keys["b"]
        if not control:
            key, rotates = new_key(), "--rotate" in sys.argv
            await cluster.holders_pin("makers", "b", [key] if rotates else [old, key])
            say(await cluster.command("makers", "rotate" if rotates else "add", "b", public(key)))
        receipts = await cluster.visits(10, "b", 45, key=key)
        if receipts and (found := await cluster.published(receipts[0].round, 40)):
            return False, fate(found)
        words = await cluster.words()
        if "key" in words.lower():
            return False, f"the round waits, and `status` says why: {words}"
        return (
            True,
            f"{len(receipts)} of b's 10 phones were counted in 45 s, with a deadline of 10. `status` names no key: {words}",
        )


main(case)
