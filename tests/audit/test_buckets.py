"""What the masks drill makes of a layer that was not applied."""

import pytest

from tests.audit.checker import Report
from tests.audit.drills import masks


@pytest.mark.parametrize(
    ("phones", "named", "broken"),
    [
        ({"a": 6}, "", []),
        ({"a": 6}, "a", ["buckets"]),
        ({"a": 6, "b": 6}, "ab", []),
        ({"a": 6, "b": 6}, "a", ["buckets"]),
        ({"a": 10, "b": 2}, "ab", ["buckets"]),
        ({"a": 12}, "", ["quorum"]),
    ],
)
def test_only_a_layer_below_q_may_leave_a_small_bucket_unnamed(phones, named, broken, monkeypatch):
    monkeypatch.setattr(masks, "weights_of", lambda *_: masks.delta_of(0, 0, 4))
    receipts = [
        {"round": 1, "maker": maker, "phone": phone, "digest": "", "layers": [{"layer": 0, "weight": 1}]}
        for maker, count in phones.items()
        for phone in range(count)
    ]
    sent = {masks.place_of("de", one): one | {"layers": [0]} for one in receipts}
    dropped = [{"maker": maker, "why": "too_small", "phones": phones[maker]} for maker in named]
    manifest = {"version": 1, "round": {"layers": [{"applied": False, "dropped": dropped}]}}
    version = {"model": "de", "manifest": manifest, "receipts": receipts}
    masks.check_round(version, version, sent, {}, report := Report())
    assert [name for name, _ in report.violations] == broken
