"""Seeded answers to the client of short calls, sound or spoilt."""

import asyncio
import os
import random

import pytest

from layerfold.trust.authority import Authority
from tests.kit.answering import answer, answering

RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 40))


def spoilt(data, rng):
    at = rng.randrange(len(data))
    flipped = data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]
    return rng.choice(
        [flipped, data[:at], data[:at] + data[at + 1 :], data[:at] + rng.randbytes(9) + data[at:]]
    )


def chunked(body, rng):
    """As etcd sends a long one."""
    step = rng.randint(1, len(body) + 1) + len(body) // 50
    chunks = [b"%x\r\n%s\r\n" % (len(body[at:][:step]), body[at:][:step]) for at in range(0, len(body), step)]
    return b"".join([b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n", *chunks, b"0\r\nA: b\r\n\r\n"])


@pytest.mark.parametrize("is_secure", [False, True])
async def test_a_call_gets_its_own_whole_answer_or_an_os_error(is_secure, tmp_path):
    async def reply(_, writer):
        rest = sent
        while rest:
            writer.write(rest[: (count := rng.choice([1, 30, 16_384, 300_000]))])
            rest = rest[count:]
            await writer.drain()
            await asyncio.sleep(0)
        if fault != "none":
            writer.close()

    identity = Authority.open_or_create(tmp_path).issue("node", ["127.0.0.1"]) if is_secure else None
    for seed in range(RUNS):
        rng = random.Random(seed)
        async with answering(reply, identity) as (calls, url), asyncio.timeout(120):
            for fault in ["none"] * rng.randrange(3) + [rng.choice(["cut", "spoilt"])]:
                body = rng.randbytes(rng.choice([0, 5, 16_384, 262_144, rng.randrange(600_000)]))
                sent = rng.choice([answer(body), chunked(body, rng)])
                if fault == "cut":
                    sent = sent[: rng.choice([len(sent) - 1, rng.randrange(len(sent))])]
                elif fault == "spoilt":
                    sent = spoilt(sent[:60], rng) + sent[60:]
                try:
                    got = await calls.ask(url, b"?", {}, False)
                except OSError:
                    assert fault != "none", seed
                else:
                    assert fault == "spoilt" or (fault, got) == ("none", (200, body)), seed
