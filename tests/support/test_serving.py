"""What real servers do with their host's addresses and signals."""

import asyncio
import os
import signal
import socket
import threading

import pytest

from layerfold.support import serving
from layerfold.trust.hosts import listen_address
from tests.trust.callers import phone_of, until


@pytest.mark.parametrize(("has_ipv6", "bound"), [(True, ["0.0.0.0", "::"]), (False, ["0.0.0.0"])])
def test_a_named_host_listens_on_every_kind_of_address_that_it_has(monkeypatch, has_ipv6, bound):
    monkeypatch.setattr(socket, "has_dualstack_ipv6", lambda: has_ipv6)
    assert listen_address("aggregator-1", 8443) == "[::]:8443"
    assert serving.hosts_to_bind("::") == bound
    assert serving.hosts_to_bind("0.0.0.0") == ["0.0.0.0"]


async def test_sighup_is_logged_and_stops_no_server(start_cluster):
    cluster = await start_cluster()
    for node in cluster.aggregators + cluster.storage:

        async def is_logged(node=node):
            return "sighup_ignored" in node.log_path.read_text()

        os.kill(node.pid, signal.SIGHUP)
        await until(is_logged)
    assert (await phone_of(cluster, "maker-0", "p").take_part()).round == 1


async def test_a_silent_name_server_takes_no_thread_from_other_work(monkeypatch):
    answers = threading.Event()
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, *_, **__: answers.wait() and [host])
    serving.resolve_names_apart()
    names = [f"node-{number}.invalid" for number in range(40)]
    looking = asyncio.gather(*(asyncio.get_running_loop().getaddrinfo(name, 1, type=1) for name in names))
    try:
        await asyncio.sleep(0)
        assert await asyncio.wait_for(asyncio.to_thread(int, "7"), 30) == 7
    finally:
        answers.set()
    assert await looking == [[name] for name in names]
