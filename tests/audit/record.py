"""Everything that clients sent and got back: a folder with `events.jsonl`, and `bytes/` named by BLAKE3.

An update is kept as the arguments that make it again.
"""

import json
import time

from tests.audit.formats import file_hash
from tests.audit.updates import make_update


class Recorder:
    def __init__(self, folder):
        self.folder = folder
        (folder / "bytes").mkdir(parents=True)
        self.began, self.began_unix = time.monotonic(), time.time()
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

    def keep_recipe(self, data, recipe):
        name = file_hash(data)
        (self.folder / "bytes" / f"{name}.json").write_text(json.dumps(recipe))
        return name


class Bytes(dict):
    """Read when asked for, since a long run's do not fit in memory. What is assigned hides what was kept."""

    def __init__(self, folder):
        self.folder = folder

    def __missing__(self, name):
        if (path := self.folder / name).exists():
            return path.read_bytes()
        return make_update(**json.loads(path.with_suffix(".json").read_text()))


def load(folder):
    """The events, and the bytes by hash."""
    events = [json.loads(line) for line in (folder / "events.jsonl").read_text().splitlines()]
    return events, Bytes(folder / "bytes")
