"""Mixes the Python client of a release into the load, and checks what it told its phones."""

import asyncio
import json
import subprocess
import sys
import tomllib
from pathlib import Path

from tests.audit.cluster import environment_of

ABOUT = ["maker", "phone", "profile", "round", "digest", "body", "flaw"]
KEY_LAG_S = 10
THIS_RELEASE = None


def version_of(release):
    if release is THIS_RELEASE:
        return "this release"
    return tomllib.loads((release / "pyproject.toml").read_text())["project"]["version"]


def has_grid(release):
    return version_of(release) not in ("0.1.0", "0.2.0", "0.3.0", "0.4.0")


class OldPhones:
    def __init__(self, phones, ca, release, names=10):
        self.phones, self.record, self.ca, self.release = phones, phones.record, ca, release
        self.version, self.names = version_of(release), names

    def note(self, line):
        event = json.loads(line)
        op, at = event.pop("op"), event.pop("at") - self.record.began
        if op == "started":
            assert self.release is THIS_RELEASE or Path(event["source"]).is_relative_to(self.release), event
        elif op == "sending":
            about = {name: event[name] for name in ABOUT}
            self.phones.uploads.append({"about": about, "ticket": event["ticket"]})
            self.record.add("update", start=at, server=None, method="PUT", status=None, **about)
        else:
            self.record.add("old_phone", outcome=op, release=self.version, **event)

    async def play(self):
        phones = self.phones
        names = [
            (maker, f"client-{self.version.split()[0]}-{index}")
            for maker in phones.keys
            for index in range(self.names)
        ]
        given = {
            "count": 5,
            "urls": phones.urls,
            "ca": str(self.ca),
            "folder": str(self.record.folder / "bytes"),
            "root_key": None if self.version == "0.1.0" else phones.root_key,
        }
        given["phones"] = [(*name, phones.token(*name)) for name in names]
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", Path(__file__).with_name("old_phone.py")),
            env=environment_of(self.release),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        process.stdin.write(json.dumps(given).encode())
        process.stdin.close()
        try:
            async for line in process.stdout:
                self.note(line)
        except asyncio.CancelledError:
            process.kill()
            async for line in process.stdout:
                self.note(line)
            raise
        self.record.add("old_phone", outcome="crash", release=self.version)


def check_old_phones(history, report):
    for event in history.ops["old_phone"]:
        outcome = event["outcome"]
        report.seen[f"phones of {event['release']}: {outcome}"] += 1
        counted = [
            [receipt["round"], receipt["digest"], [entry["layer"] for entry in receipt["layers"]]]
            for receipt in history.counted.get(event.get("round"), [])
            if all(receipt[name] == event[name] for name in ("maker", "phone", "digest"))
        ]
        if outcome == "receipt":
            holds = counted == [event["told"]] or event["round"] > history.last
        elif outcome == "refusal":
            holds = event["reason"] in ("stale", "conflict") and not counted
        elif outcome == "error":  # a reference and a key from either side of a replacement
            began = event["end"] - event["took_s"] - KEY_LAG_S
            holds = "sign" in event["why"] and event["release"] != version_of(THIS_RELEASE)
            holds &= any(c["start"] < event["end"] and c["end"] > began for c in history.commands("keys"))
        else:
            holds = outcome == "gave_up"
        report.require(holds, "old_phones", event)
