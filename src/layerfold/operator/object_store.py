"""The objects under one prefix of an S3-compatible bucket. boto3 finds the endpoint and credentials."""

import base64
import hashlib
import io
import re
from collections.abc import Iterator
from contextlib import contextmanager

from layerfold.errors import LayerfoldError

SILENCE_S = 60
ATTEMPTS = 5


class ObjectStore:
    def __init__(self, address: str) -> None:
        if not (parts := re.fullmatch(r"s3://([A-Za-z0-9._-]+)((?:/[^/]+)*)/?", address)):
            raise LayerfoldError(f"an object store's address looks like s3://BUCKET/PREFIX, not {address!r}")
        try:
            import boto3
            from botocore.config import Config
        except ModuleNotFoundError:
            raise LayerfoldError("an object store needs `pip install 'layerfold[s3]'`") from None
        self.address = address.rstrip("/")
        self._bucket = parts[1]
        self._prefix = f"{parts[2]}/".lstrip("/")
        config = Config(
            connect_timeout=SILENCE_S,
            read_timeout=SILENCE_S,
            retries={"mode": "standard", "total_max_attempts": ATTEMPTS},
            # Otherwise a body gets a framing over HTTPS, which some stores refuse and others keep.
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",
        )
        with self._explained("use"):
            self._client = boto3.Session().client("s3", config=config)

    def sizes(self) -> dict[str, int]:
        with self._explained("list"):
            pages = self._client.get_paginator("list_objects_v2").paginate(
                Bucket=self._bucket, Prefix=self._prefix
            )
            listed = (one for page in pages for one in page.get("Contents", ()))
            found = {one["Key"].removeprefix(self._prefix): one["Size"] for one in listed}
        return {name: size for name, size in found.items() if name and not name.endswith("/")}

    def put(self, name: str, data: bytes) -> None:
        """The store checks the digest, and a bucket with locks demands one."""
        digest = base64.b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()
        with self._explained(f"write {name} to"):
            self._client.put_object(
                Bucket=self._bucket, Key=self._prefix + name, Body=data, ContentMD5=digest
            )

    def get(self, name: str) -> bytes:
        """Unlike a plain request, boto3's download tries again when the body is cut short."""
        with self._explained(f"read {name} from"), io.BytesIO() as data:
            self._client.download_fileobj(self._bucket, self._prefix + name, data)
            return data.getvalue()

    def delete(self, name: str) -> None:
        with self._explained(f"delete {name} from"):
            self._client.delete_object(Bucket=self._bucket, Key=self._prefix + name)

    @contextmanager
    def _explained(self, act: str) -> Iterator[None]:
        from boto3.exceptions import Boto3Error
        from botocore.exceptions import BotoCoreError, ClientError
        from s3transfer.exceptions import RetriesExceededError

        try:
            yield
        except (Boto3Error, BotoCoreError, ClientError, RetriesExceededError, ValueError) as error:
            raise LayerfoldError(f"cannot {act} {self.address}: {error}") from None
