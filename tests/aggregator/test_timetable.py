import numpy as np
import pytest

from layerfold.aggregator.admission.timetable import median_trip_s, missing, still_busy


@pytest.mark.parametrize("counts", [[200.0, 0.0, 1.0], [1.0, 0.0, 200.0], [5.0, 1e4, 5.0]], ids=str)
def test_invitations_that_were_heard_of_late_give_a_sane_trip(counts):
    ages_s, counts = np.array([1.5, 0.03, 0.0]), np.array(counts)
    for seen_s in np.geomspace(0.01, 1e4, 500):
        trip_s = median_trip_s(ages_s, counts, seen_s)
        assert 0.9 * seen_s <= trip_s <= (10 * seen_s if seen_s < 1.5 else seen_s)
        assert np.isfinite(still_busy(ages_s, trip_s, 180)).all()


@pytest.mark.parametrize("rate", [1e-308, 5e-324])
def test_the_smallest_return_rate_asks_for_a_finite_number_of_phones(rate):
    assert missing(5000, rate, 0, 0, 0.0) == 10**10
    assert missing(5000, rate, 6000, 0, 0.0) == 0
