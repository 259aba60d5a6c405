"""The Java binding's own part: its threads, its clock and a host's several addresses."""

import asyncio
import os
import socket
import subprocess
from pathlib import Path

import pytest

from benchmarks.phone_task import RUNTIME
from tests.client.front_end import front_end
from tests.kit.apps import java_classes, needs_java
from tests.kit.native import BUILD, needs_library

pytestmark = [needs_library, needs_java]
FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


@pytest.fixture
def host():
    return "java"


async def test_java_goes_on_to_a_hosts_second_address(phone_in, tmp_path):
    cluster, phone = await phone_in(tls=True)
    port = int(cluster.urls[0].rpartition(":")[2])
    (tmp_path / "hosts").write_text("127.0.0.9 localhost\n127.0.0.1 localhost\n")
    phone.java_flags = [f"-Djdk.net.hosts.file={tmp_path}/hosts"]
    with (
        socket.create_server(("127.0.0.9", port), backlog=0) as dark,
        socket.create_connection(dark.getsockname()),  # A full backlog drops each SYN.
    ):
        assert (await phone.turn(urls=[f"https://localhost:{port}"])).status == "ok"


async def test_java_is_cancelled_in_a_look_up_that_never_ends(phone_in, tmp_path):
    _, phone = await phone_in()
    os.mkfifo(hosts := tmp_path / "hosts")
    phone.java_flags = [f"-Djdk.net.hosts.file={hosts}"]
    call = asyncio.create_task(phone.release(urls=["http://localhost:1"]))
    with await asyncio.to_thread(hosts.open, "w"):
        phone.process.terminate()
        assert (await asyncio.wait_for(call, 60)).status == "cancelled"


@pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")
async def test_java_is_cancelled_after_the_date_has_gone_back(phone_in, tmp_path):
    (cluster, phone), date = await phone_in(), tmp_path / "date"
    date.write_text("+0")
    faked = f"LD_PRELOAD={FAKETIME}", f"FAKETIME_TIMESTAMP_FILE={date}", "FAKETIME_NO_CACHE=1"
    faked += "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"

    async def silent(request, forward):
        date.write_text("-1d")
        phone.process.terminate()
        await phone.process.wait()
        return await forward()

    async with front_end(cluster.urls[0], silent) as url, asyncio.timeout(90):
        assert (await phone.release(urls=[url], prefix=("env", *faked))).status == "cancelled"


def test_java_sees_an_attached_certificate_failure_and_a_closed_phone_is_cancelled(
    tmp_path_factory, tmp_path
):
    classes, source = java_classes(tmp_path_factory.getbasetemp()), Path(__file__).with_name("Attached.java")
    java = ["java", f"-Djava.library.path={BUILD}", "-cp", classes, source, tmp_path, RUNTIME]
    assert subprocess.check_output(java, text=True).split()[-3:] == ["true", "CANCELLED", "900000"]
