"""Real object stores on loopback, and a link that can cut transfers."""

import asyncio
import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from layerfold.local.ports import Ports

WEED = Path(__file__).parents[2] / ".tools/seaweedfs/bin/weed"
RCLONE = Path(__file__).parents[2] / ".tools/rclone/bin/rclone"
BUCKET, USER, PASSWORD = "vault", "test-user", "test-password"


def environment(url):
    """So that boto3 reads no settings of this machine's, and asks no other host for any."""
    return {
        "AWS_ENDPOINT_URL": url,
        "AWS_ACCESS_KEY_ID": USER,
        "AWS_SECRET_ACCESS_KEY": PASSWORD,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "false",
        "AWS_CONFIG_FILE": "/dev/null",
        "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
        "no_proxy": "127.0.0.1",
    }


@contextlib.contextmanager
def seaweed(folder):
    """Gives its port, and a client of its own."""
    ports = Ports()
    first, second = ports.reserve(), ports.reserve()
    user = {"name": USER, "credentials": [{"accessKey": USER, "secretKey": PASSWORD}], "actions": ["Admin"]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    flags = {"ip": "127.0.0.1", "dir": folder, "master.telemetry": "false", "master.volumeSizeLimitMB": 64}
    flags |= {
        "s3": "true",
        "s3.config": folder / "users.json",
        "s3.port.iceberg": 0,
        "volume.minFreeSpace": 0,
    }
    for at, server in enumerate(("s3", "master", "volume", "filer")):
        flags |= {f"{server}.port": first + at, f"{server}.port.grpc": second + at}
    flags |= {f"{server}.localSocket": f"{server}.sock" for server in ("s3", "filer")}
    command = [WEED, "server", *(f"-{flag}={value}" for flag, value in flags.items())]
    yield from _serving(command, folder, first, ports)


@contextlib.contextmanager
def rclone(folder):
    """The same of a store that knows no checksums in trailers."""
    ports = Ports()
    port = ports.reserve()
    (folder / "objects").mkdir()
    flags = "--config=/dev/null", f"--auth-key={USER},{PASSWORD}", f"--addr=127.0.0.1:{port}"
    command = [RCLONE, "serve", "s3", folder / "objects", f"--cache-dir={folder}", *flags]
    yield from _serving(command, folder, port, ports)


def _serving(command, folder, port, ports):
    with (folder / "log").open("wb") as log, subprocess.Popen(command, stderr=log, cwd=folder) as process:
        try:
            _until_writable(_client(port, attempts=1), process)
            yield port, _client(port)
        finally:
            process.kill()
            ports.release()


def _client(port, attempts=5):
    retries = {"mode": "standard", "total_max_attempts": attempts}
    return boto3.Session(USER, PASSWORD, region_name="us-east-1").client(
        "s3",
        endpoint_url=f"http://127.0.0.1:{port}",
        config=Config(retries=retries, proxies={}, defaults_mode="legacy"),
    )


def _until_writable(client, process):
    """Just after its start, SeaweedFS fails some writes that come together."""

    def put(number):
        client.put_object(Bucket=BUCKET, Key=f"ready/{number}", Body=bytes(10_000))

    while True:
        assert process.poll() is None, "the store has exited"
        with contextlib.suppress(BotoCoreError, ClientError):
            client.create_bucket(Bucket=BUCKET)
        with contextlib.suppress(BotoCoreError, ClientError), ThreadPoolExecutor(8) as threads:
            put(0)
            return list(threads.map(put, range(64)))
        time.sleep(0.2)


class Link:
    """Cuts the connection in the middle of any request or answer for which `cuts` gives true."""

    def __init__(self, port):
        self._port, self.cuts, self.cut_count = port, lambda request_line: False, 0

    async def relay(self, from_client, to_client):
        from_store, to_store = await asyncio.open_connection("127.0.0.1", self._port)
        doomed, writers = None, (to_client, to_store)

        async def pump(reader, writer):
            nonlocal doomed
            with contextlib.suppress(ConnectionError):
                while data := await reader.read(65_536):
                    if writer is to_store and data.startswith((b"PUT /", b"GET /", b"DELETE /", b"HEAD /")):
                        is_cut = self.cuts(data.partition(b"\r\n")[0].decode())
                        doomed = (to_client if data.startswith(b"GET") else to_store) if is_cut else None
                    if writer is doomed and not data.endswith(b"\r\n\r\n"):
                        self.cut_count += 1
                        writer.write(data[:-10])
                        break
                    writer.write(data)
            for one in writers:
                one.close()

        with contextlib.suppress(asyncio.CancelledError):  # boto3 keeps its connections to the test's end.
            await asyncio.gather(pump(from_client, to_store), pump(from_store, to_client))
