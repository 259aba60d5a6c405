"""Each history that once stopped the ledger, on the nodes' real code."""

import pytest

from tests.starts import histories
from tests.starts.world import Stall, simulate

SEEDS = range(3)


def play(history, seeds=SEEDS):
    for seed in seeds:
        simulate(history, seed, histories.SIZES.get(history, 3))


@pytest.mark.parametrize(
    "history",
    [
        histories.second_death,
        histories.restart_at_a_promotion,
        histories.declared_lost_beside_a_learner,
        histories.declared_lost_beside_a_restarted_learner,
        histories.frozen_node_whose_etcd_leads,
        histories.frozen_etcd_under_a_sound_node,
        histories.frozen_etcd_beside_a_dead_node,
        histories.failed_handshakes_beside_a_dead_node,
        histories.long_stall_of_etcd_beside_a_dead_node,
        histories.stall_of_an_etcd_that_cannot_restart_in_place,
        histories.start_across_a_cut_link_from_the_leader,
        histories.start_across_a_closed_peer_port,
        histories.return_across_a_cut_link_from_the_leader,
        histories.death_behind_a_cut_link,
        histories.dead_newcomer,
        histories.best_logs_cut_on_the_peer_port,
    ],
)
def test_the_ledger_comes_back(history):
    play(history)


@pytest.mark.xfail(strict=True, raises=Stall, reason="see journal/simulating-starts.md")
@pytest.mark.parametrize(
    "history",
    [
        histories.etcd_crash_beside_a_frozen_node,
        histories.suspended_node_of_five_is_replaced,
        histories.removal_that_no_disk_knows_to_be_committed,
    ],
)
def test_the_ledger_comes_back_after_a_history_that_is_still_open(history):
    play(history, range(20))
