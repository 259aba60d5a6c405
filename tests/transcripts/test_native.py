"""The phone library's protocol must do exactly what the Python machine does."""

import json
import os
import random
import subprocess

import pytest

from tests.kit.mutations import mutated
from tests.kit.native import BUILD, needs_library
from tests.transcripts.player import RECORDED, Player, body_of, read
from tests.transcripts.scenes import APP, SCENES, UPDATE
from tests.transcripts.stage import BEGAN, CUT, SILENT, UNKNOWN_CERTIFICATE, Stage, holding, refused, sent

pytestmark = needs_library
RUNS = int(os.environ.get("LAYERFOLD_FUZZ_RUNS", 100))
REASONS = "overloaded", "in_progress", "key_revoked", "offset_mismatch", "conflict", "bad_ticket", "bad_range"


def natively(lines, folder):
    folder.mkdir()
    given = "".join(json.dumps(line) + "\n" for line in lines)
    done = subprocess.run([BUILD / "layerfold-replay", folder], input=given, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr[-4000:]
    return [json.loads(line) for line in done.stdout.splitlines()]


def assert_replays(lines, folder):
    """A compiler may fuse a multiply with an add, so times agree only to a microsecond."""
    ours, theirs = (
        json.loads(json.dumps(each), parse_float=parse)
        for each, parse in (
            (natively(lines, folder), float),
            (lines, lambda text: pytest.approx(float(text), abs=1e-6)),
        )
    )
    for number, (got, wanted) in enumerate(zip(ours, theirs, strict=True)):
        assert got == wanted, f"{folder.name}, line {number + 1}, after {lines[max(0, number - 3) : number]}"


@pytest.mark.parametrize("name", SCENES)
def test_the_native_machine_replays(name, tmp_path):
    assert_replays(read(RECORDED / f"{name}.jsonl"), tmp_path / name)


def stormy(stage, rng):
    """The stage, behind a network that spoils about a third of the exchanges."""

    def answer(request):
        if rng.random() < 0.65:
            return stage(request)
        if "updates" in request["url"] and rng.random() < 0.5:
            if request["method"] == "GET":
                return holding(rng.randrange(UPDATE["zeros"]))
            return BEGAN | rng.choice([CUT, SILENT, SILENT | {"unasked": True}])
        if rng.random() < 0.6:
            return rng.choice(
                [
                    CUT,
                    SILENT,
                    UNKNOWN_CERTIFICATE,
                    sent(b"<p>", rng.choice([200, 302, 417, 429, 502])),
                    *[refused(rng.choice(REASONS))] * 2,
                ]
            )
        usual = stage(request)
        start = body_of(usual)[: rng.randrange(len(body_of(usual)) or 1)]
        return sent(start, usual["status"], usual.get("headers")) | rng.choice([CUT, SILENT])

    return answer


def test_both_machines_do_the_same_in_a_storm(tmp_path):
    results = set()
    for seed in range(RUNS):
        (folder := tmp_path / f"python-{seed}").mkdir()
        phone = Player(stormy(stage := Stage(bytes(40_000)), rng := random.Random(seed)), folder)
        stage.invited_with = rng.choice([{}, {}, {"sealed_url": "http://a.test/sealed/"}])
        if seed % 3 == 2:
            stage.invited_with = stage.invited_with | {"servers": ("https://c.test", "https://b.test")}
        for version in (1, 2):
            stage.publish(version)
            phone("open", **APP)
            if phone("check_in").startswith("invited") and isinstance(phone("download"), dict):
                results.add(phone("upload", **UPDATE).split()[0])
            stage.counted.clear()
        assert_replays(phone.lines, tmp_path / f"seed-{seed}")
    assert "counted" in results


def test_an_answer_with_one_value_changed_never_crashes_the_native_machine(tmp_path):
    for seed in range(RUNS):
        rng = random.Random(seed)
        lines = read(RECORDED / f"{rng.choice(sorted(SCENES.keys() - {'an_outage'}))}.jsonl")
        answer = rng.choice(
            [line["answer"] for line in lines if body_of(line.get("answer", {})).endswith(b"}")]
        )
        answer["text"] = mutated(answer["text"], rng).decode()
        for line in lines:
            for name in line.get("answer", {}).get("headers", ()):
                if rng.random() < 0.2:
                    line["answer"]["headers"][name] = rng.choice(
                        ["", "-1", "9" * 18, "9" * 30, "bytes -/", "bytes 9-/0"]
                    )
        assert "result" in natively(lines, tmp_path / str(seed))[-1]
