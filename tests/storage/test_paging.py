"""A walk over the whole ledger meets each key once, and etcd's work on it is linear."""

import bisect
import random
from collections import deque

import pytest

from layerfold.protocol import records
from layerfold.protocol.messages import VersionRef
from layerfold.protocol.settings import RoundSettings
from layerfold.storage import paging

SCOPES = "", "0" * 16, "a" * 16


def keys_of(scope, phones, opened_in):
    keys = [records.ROUND, records.MODELS, "claim", "zz", *map(records.version_key, range(1500))]
    keys += (records.commit_key(9, "aa", sequence) for sequence in range(300))
    for version in (7, 8):
        base = VersionRef(version, "", "")
        opened = records.Round(base=base, settings=RoundSettings(), opened_at=0, opened_in=opened_in)
        makers = random.Random(version).choices(["ab", "acme"], k=phones)
        keys += (opened.claim_key(f"{maker}/phone-{number}") for number, maker in enumerate(makers))
    return [records.prefix_of(scope) + key for key in keys]


def walk(keys):
    """Return the pages, and how many keys were in their spans."""
    left, pages, passed = deque(paging.parts_of("")), [], 0
    while left:
        span = left.popleft()
        first, end = bisect.bisect_left(keys, span.start), bisect.bisect_left(keys, span.end)
        pages.append(page := keys[first : min(end, first + span.limit)])
        passed += end - first
        if len(page) == span.limit:
            left.extendleft(reversed(paging.rest_of(span, page[0], page[-1])))
    return pages, passed


@pytest.mark.parametrize("opened_in", [2, 4, 5])
@pytest.mark.parametrize("phones", [0, 499, 1000, 7000])
def test_every_key_comes_once_and_no_page_has_many_commits(phones, opened_in):
    keys = sorted({key for scope in SCOPES for key in keys_of(scope, phones, opened_in)})
    pages, _ = walk(keys)
    assert [key for page in pages for key in page] == keys
    assert max(map(len, pages)) <= 1000
    assert max(sum(records.COMMIT in key for key in page) for page in pages) <= 64


@pytest.mark.parametrize("scope", SCOPES[:2])
def test_a_large_rounds_pages_pass_over_each_claim_a_few_times_and_not_once_a_page(scope):
    keys = sorted(keys_of(scope, 100_000, 5))
    pages, passed = walk(keys)
    assert passed < 4 * len(keys) and len(pages) < 3 * len(keys) / 1000
    assert walk(sorted(keys_of(scope, 100_000, 4)))[1] > 20 * len(keys), "as they were without buckets"
