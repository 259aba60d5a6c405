"""The choice between a log and sums, against a model that remembers where every update is."""

from unittest import mock

from hypothesis import given
from hypothesis import strategies as st

from layerfold.aggregator.counting import backlog

SIZES = [400, 100, 100, 900, 10]
commits = st.tuples(
    st.sets(st.sampled_from(range(len(SIZES))), min_size=1), st.sampled_from([0, 1, 1, 1, 300])
)


@given(st.lists(commits, max_size=200))
def test_every_update_is_in_exactly_one_of_a_stored_sum_and_a_replay(history):
    owed, stored, logs, updates = backlog.Backlog(SIZES), {}, set(), []
    for sequence, (touched, log_bytes) in enumerate([*history, (set(), 0)], 1):
        flush = sequence > len(history)
        updates += [(layer, sequence) for layer in touched]
        stored |= dict.fromkeys(owed.next_commit(sequence, touched, log_bytes, flush), sequence)
        logs = set(filter(owed.needs, logs | ({sequence} if log_bytes else set())))
        for layer, made in updates:
            in_a_sum = made <= stored.get(layer, 0)
            assert in_a_sum != (made in logs and backlog.is_owed(stored.get(layer, 0), made))
        assert sequence - min(logs, default=sequence) <= backlog.COMMITS_A_CHECKPOINT
    assert not logs


def test_the_customers_lean_commits_are_logs_and_its_float32_ones_are_sums():
    model_bytes = 24 * 7_500_000
    assert backlog.is_worth_logging(10 * 4_200_000, model_bytes * 3 // 4)
    assert not backlog.is_worth_logging(10 * 30_000_000, model_bytes * 3 // 4)
    assert not backlog.is_worth_logging(30_000_000, 30_000_000)


def test_the_kept_logs_follow_the_size_that_the_sums_take_on_a_disk():
    layers, log_bytes, stored_bytes = range(24), 200, 100
    owed, most_logs = backlog.Backlog([3 * stored_bytes] * len(layers)), 0
    with mock.patch.object(backlog, "COMMITS_A_CHECKPOINT", 10**6):
        for sequence in range(1, 400):
            owed.note_sizes(dict.fromkeys(owed.next_commit(sequence, layers, log_bytes, False), stored_bytes))
            most_logs = max(most_logs, sum(map(owed.needs, range(1, sequence + 1))))
    assert 7 < most_logs * log_bytes / (len(layers) * stored_bytes) < 9
