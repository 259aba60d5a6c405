import random

import pytest

from layerfold.privacy.turns import Entries, Turns


@pytest.mark.parametrize("gap", [1, 2, 5, 16, 17, 50])
def test_a_phone_waits_exactly_its_gap_and_old_files_go(gap):
    rng, last, files, data = random.Random(gap), {}, (), {}
    for place in range(4 * gap + 3):
        turns, phones = Turns(files, data, gap, place), [f"acme/{index}" for index in range(120)]
        waits = {phone: turns.rounds_to_wait(phone) for phone in phones}
        assert waits == {phone: max(0, last.get(phone, -gap) + gap - place) for phone in phones}
        assert turns.resting() == sum(map(bool, waits.values()))
        free = [phone for phone in phones if not waits[phone]]
        counted = rng.sample(free, min(len(free), rng.choice([0, 1, 4])))
        last |= dict.fromkeys(counted, place)
        files, new = turns.after(counted, place + 1)
        new = {name: Entries(stored) for name, stored in new.items()}
        data = {file.name: (data | new)[file.name] for file in files}
        assert len(files) <= 17
