"""It takes a Python without a GIL to fail here."""

import asyncio
from collections import deque

from layerfold.aggregator.state.incarnation import Incarnation
from layerfold.aggregator.state.workers import compute_each


def test_many_threads_do_each_job_once():
    jobs, done = dict.fromkeys(range(50_000), 1 << 20), deque()

    def work(job):
        done.append(job)
        return -job

    results = asyncio.run(compute_each(Incarnation("a", 1, 60), jobs, work))
    assert sorted(done) == list(jobs)
    assert list(results.items()) == [(job, -job) for job in jobs]
