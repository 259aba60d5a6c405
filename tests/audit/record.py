"""Everything that clients sent and got back: a folder with `events.jsonl`, and `bytes/` named by BLAKE3."""

import json
import time

from tests.audit.formats import file_hash


class Recorder:
    def __init__(self, folder):
        self.folder = folder
        (folder / "bytes").mkdir(parents=True)
        self.began = time.monotonic()
        self.events = []
        self._log = (folder / "events.jsonl").open("w", buffering=1)

    def now(self):
        return time.monotonic() - self.began

    def add(self, op, **fields):
        event = {"op": op, "end": self.now(), **fields}
        self.events.append(event)
        self._log.write(json.dumps(event) + "\n")
        return event

    def keep(self, data):
        name = file_hash(data)
        path = self.folder / "bytes" / name
        if not path.exists():
            path.write_bytes(data)
        return name


def load(folder):
    """The events, and the bytes by hash."""
    events = [json.loads(line) for line in (folder / "events.jsonl").read_text().splitlines()]
    return events, {path.name: path.read_bytes() for path in (folder / "bytes").iterdir()}
