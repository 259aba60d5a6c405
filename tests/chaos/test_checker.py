"""The checker against a real record, which passes, and against that record with one thing falsified."""

import asyncio
import json
import re
import subprocess
import sys
from pathlib import Path

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from layerfold.protocol.messages import Manifest
from layerfold.sim.chaos import model
from layerfold.sim.chaos.checker import arithmetic, check
from layerfold.sim.chaos.checker.optimisers import Optimiser, is_average
from layerfold.sim.chaos.checker.privacy import Privacy
from layerfold.sim.chaos.launch import launch
from layerfold.sim.chaos.plan import Plan
from layerfold.sim.chaos.record import Deletion, End, Exchange, Record, Start, Update


class Forged(Record):
    def __init__(self, directory, events):
        super().__init__(directory)
        self.events = lambda: events


def refusal(exchange, reason, status, final):
    problem = {"reason": reason, "message": "", "final": final, "retry_after_s": None if final else 1}
    return replace(exchange, status=status, answer=json.dumps(problem))


def forgeries(events):
    """Each gives the words that the checker must use, and the falsified events."""
    answers = [event for event in events if isinstance(event, Exchange) and event.status == 200]
    start, end = (next(event for event in events if isinstance(event, kind)) for kind in (Start, End))
    update = next(
        e
        for e in events
        if isinstance(e, Update) and e.round == 1 and any(a.subject == e.digest for a in answers)
    )
    receipt = [answer for answer in answers if answer.subject == update.digest][-1]
    late = replace(receipt, began_s=receipt.ended_s + 1, ended_s=receipt.ended_s + 2)
    versions = {a.number: a for a in answers if a.ask == "version"}
    listing = [a for a in answers if (a.ask, a.number, a.subject) == ("receipts", 1, update.maker)]
    weights = [a for a in answers if a.ask == "file" and "-weights." in a.subject][-1]

    def edited(exchange, **changes):
        return replace(exchange, answer=json.dumps(json.loads(exchange.answer) | changes))

    def relisted(change):
        text = json.dumps(change(json.loads(listing[0].answer)))
        return [replace(event, answer=text) if event in listing else event for event in events]

    def resent(at_s):
        is_sent = lambda e: isinstance(e, Exchange) and (e.ask, e.subject) == ("upload", update.digest)  # noqa: E731
        return [replace(event, began_s=at_s) if is_sent(event) else event for event in events]

    added = {
        "was stale .* and it was counted": refusal(late, "stale", 409, True),
        "was conflict .* and it was counted": refusal(late, "conflict", 409, True),
        "after its receipt": refusal(late, "not_received", 404, False),
        "was no_longer_known": refusal(late, "no_longer_known", 410, False),
        "does not go with the reason": refusal(late, "overloaded", 503, True),
        "got 500": replace(late, status=500, answer="Internal Server Error"),
        "has 2 receipts": edited(late, examples=999),
        "then changed": edited(replace(versions[1], began_s=late.began_s + 999), manifest="v1-manifest.0"),
        "latest went back": replace(versions[0], ask="latest", began_s=end.audit_began_s + 999),
        "had seen version 1 was given 0": replace(
            next(a for a in answers if '"round":1,' in a.answer and a.ask == "check_in"), number=1
        ),
        "served with other bytes": replace(weights, answer="0" * 64),
        "terms.* was not_found": refusal(
            replace(weights, subject=f"v{end.last_version + 1}-terms.0", began_s=0, ended_s=0),
            "not_found",
            404,
            True,
        ),
        "version +1 was not_found": refusal(versions[1], "not_found", 404, True),
    }
    for words, event in added.items():
        yield words, [*events, event]
    yield "is not listed", relisted(lambda listed: [r for r in listed if r["digest"] != update.digest])
    yield "holds a receipt twice", relisted(lambda listed: listed + listed[:1])
    yield "sent after the seal", resent(end.audit_began_s)
    yield "could not be read in the end", [e for e in events if getattr(e, "subject", "") != weights.subject]
    open_round = replace(update, digest="f" * 64, round=end.last_version + 1)
    early = edited(
        replace(receipt, subject=open_round.digest, began_s=0, ended_s=0), digest=open_round.digest
    )
    yield "was not given in the end", [*events, open_round, early, Deletion(late.ended_s + 999)]
    others = [event for event in events if event is not start]
    yield (
        "bad signature",
        [
            replace(start, manifest_key="3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29"),
            *others,
        ],
    )
    yield "changed with only", [replace(start, settings=start.settings | {"quorum": 1000}), *others]


async def test_a_running_cluster_passes_and_no_falsified_record_does(start_cluster, tmp_path):
    cluster = await start_cluster(checkpoint=None)
    options = [
        "--cluster",
        cluster.config_path,
        "--init",
        "--seconds",
        3,
        "--stall-seconds",
        120,
        "--keep",
        tmp_path,
    ]
    command = [sys.executable, "-m", "layerfold", "chaos", "--json", *map(str, options)]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    report = json.loads(done.stdout.splitlines()[-1])
    assert report["acknowledged"] > 0 and report["faults_fired"] == 0

    directory = Path(report["kept"])
    for words, events in forgeries(Record(directory).events()):
        details = [violation.detail for violation in check(Forged(directory, events)).violations]
        assert any(re.search(words, detail) for detail in details), (words, details[:5])
    unread = check(Forged(directory, [one for one in Record(directory).events() if not isinstance(one, End)]))
    assert unread.receipts_unchecked >= report["acknowledged"] and report["receipts_unchecked"] == 0


class StoodIn(Record):
    """As if those holders had made each of the first maker's draws, and had taken nothing back."""

    def __init__(self, directory, holders, is_silent=False):
        super().__init__(directory)
        maker = start_of(Record(directory)).makers[0]
        true, given, greeted = super().draws(), super().given(), super().greeted()
        forged = {
            one.mark: [
                replace(
                    one, holder=name, mark=one.mark[:-1] + bytes([at]), secret=bytes([at]) + one.secret[1:]
                )
                for at, name in enumerate(holders)
            ]
            for one in (replace(one, parents={}) for one in true if one.maker == maker)
        }

        def with_stand_ins(marks):
            for mark, draws in forged.items():
                marks = marks.replace(mark, b"".join(one.mark for one in draws))
            return marks

        self.draws = lambda: [each for one in true for each in forged.get(one.mark, [one])]
        self.given = lambda: [replace(one, marks=with_stand_ins(one.marks)) for one in given]
        self.greeted = lambda: [replace(one, holders=holders) if is_silent else one for one in greeted]


def start_of(record):
    return next(event for event in record.events() if isinstance(event, Start))


def findings(record, words):
    return [one.detail for one in check(record).violations if words in one.detail]


@pytest.fixture(scope="module")
def noised(tmp_path_factory):
    """The folder of a sound run with masks and a budget."""
    folder = tmp_path_factory.mktemp("noised")
    plan = Plan(seed=7, seconds=0, storage_nodes=1, faults=(), masked=True, private=True, stall_s=120)
    assert (report := asyncio.run(launch(False, plan, folder))).passed, report
    return folder


def test_an_empty_masked_round_cannot_open_a_period_that_forgets_what_was_spent(noised):
    files = sorted(path.read_bytes() for path in (noised / "files").iterdir())
    manifests = [msgspec.json.decode(one, type=Manifest) for one in files if b'"noise_id"' in one]
    before = max(manifests, key=lambda one: one.version)
    spent, budget = before.privacy, start_of(Record(noised)).settings["privacy"]

    def problems(rho_before):
        period = replace(spent.period, first_version=before.version + 1, rho_before=rho_before)
        after = replace(before, version=before.version + 1, privacy=replace(spent, period=period, rounds=0))
        return list(Privacy(bytes(32), is_masked=True).problems(before, after, budget, []))

    assert problems(spent.rho) == []
    assert problems(0.0) == ["begins a period that forgets what was spent"]


def test_stand_ins_cover_a_bucket_only_if_they_are_most_of_the_listed_makers_holders(noised):
    others, words = start_of(Record(noised)).makers[1:], "opened without"
    assert not findings(StoodIn(noised, others[:5]), words)
    assert findings(StoodIn(noised, others[:4]), words)
    assert findings(StoodIn(noised, [*others[:4], "stranger"]), words)


def test_terms_that_could_foresee_stand_ins_must_have_room_for_their_noise(noised):
    def too_narrow(is_silent):
        record = StoodIn(noised, start_of(Record(noised)).makers[1:], is_silent)
        return {int(re.search(r"version (\d+)", one)[1]) for one in findings(record, "too narrow")}

    first, *later = sorted(too_narrow(is_silent=True))
    assert later and too_narrow(is_silent=False) == set(later), first


def test_its_arithmetic_gives_the_protocols_test_vectors():
    vectors = json.loads((Path(__file__).parents[2] / "docs/vectors.json").read_text())["arithmetic"]
    layout = msgspec.convert(
        {"layers": [{"name": "w", "tensors": [{"name": "w", "shape": [3]}]}]}, model.Layout
    )
    total = arithmetic.Total(3)
    for update in vectors["updates"]:
        header = update["header"].encode()
        body = len(header).to_bytes(8, "little") + header + bytes.fromhex(update["data"])
        tensors = arithmetic.read_body(layout, body).layers[0]
        norm = arithmetic.norm(tensors)
        scaling = arithmetic.multiplier_and_shift(norm, tensors[0], update["weight"], vectors["clip"], None)
        assert (norm, *scaling) == (update["norm"], update["multiplier"], update["shift"])
        total.add(tensors[0], update["weight"], *scaling)
    assert total.hash() == vectors["total_hash"]
    assert total.mean(vectors["clip"]).tolist() == vectors["mean"]


def test_a_step_taken_twice_or_without_its_state_is_not_explained():
    from layerfold.learning import optimiser as product
    from layerfold.learning.rates import Rule

    def step(*arguments):
        return product.step(*arguments[:-1], Rule(arguments[-1]))[:2]

    layer, rng = model.checkpoint(0).layout.layers[1], np.random.default_rng(0)
    old, first, second = rng.standard_normal((3, layer.size), np.float32)
    for kind in ("momentum", "adam", "muon"):
        settings = model.LearningSettings(optimiser=kind)
        middle, state = step(settings, layer, old, first, {}, 0, 0.1)
        right, later = step(settings, layer, middle, second, state, 1, 0.1)
        twice, _ = step(settings, layer, right, second, later, 2, 0.1)
        forgetful, _ = step(settings, layer, middle, second, {}, 1, 0.1)
        for new, expected in ((right, True), (twice, False), (forgetful, False)):
            optimiser = Optimiser({"optimiser": kind}, layer)
            assert optimiser.explains(old, middle, first, 0.1)
            assert optimiser.explains(middle, new, second, 0.1) is expected


def test_late_steps_and_their_averages_are_explained_and_a_stale_average_is_not():
    from layerfold.learning import optimiser as product
    from layerfold.learning.rates import Rule

    layer, rng = model.checkpoint(0).layout.layers[1], np.random.default_rng(0)
    settings, checker, state = model.LearningSettings(), Optimiser({"optimiser": "muon"}, layer), {}
    old = shipped = rng.standard_normal(layer.size, np.float32)
    for steps in range(60):
        mean, damping = rng.standard_normal(layer.size, np.float32), 0.1 if steps % 7 else 1.0
        new, state, *_ = product.step(settings, layer, old, mean, state, steps, Rule(0.1, damping=damping))
        average = product.averaged(shipped, new, steps + 1)
        assert checker.explains(old, new, mean, 0.1, damping)
        assert is_average(steps + 1, shipped, new, average) and (average is None) == (steps < 50)
        assert not any(is_average(steps + 1, shipped, new, wrong) for wrong in (shipped, new))
        old, shipped = new, new if average is None else average
    assert is_average(10**6, shipped, new, product.averaged(shipped, new, 10**6))


def test_it_imports_none_of_the_servers_logic():
    code = "import sys, layerfold.sim.chaos.checker; print(*sys.modules)"
    modules = subprocess.run(
        [sys.executable, "-c", code], capture_output=True, text=True, check=True
    ).stdout.split()
    shared = {
        name for name in modules if name.startswith("layerfold.") and not name.startswith("layerfold.sim")
    }
    shapes = {
        f"layerfold.protocol{name}"
        for name in ("", ".layout", ".messages", ".reasons", ".recipe", ".privacy", ".masking", ".model_ids")
    }
    shapes |= {"layerfold.support", "layerfold.support.patterns"}  # The words for a field's pattern.
    assert shared == {"layerfold.errors", *shapes}
