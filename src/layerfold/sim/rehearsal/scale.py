"""How the few phones of a rehearsed round stand for the many of a real one. No I/O."""

import math
from typing import NamedTuple

from msgspec.structs import replace

from layerfold.privacy import worth
from layerfold.protocol.settings import RoundSettings
from layerfold.sim.rehearsal.users import Folder

USUAL_PHONES = 64
"""Played in a round, unless the goal is lower or the operator asks for another number."""


class Scale(NamedTuple):
    played: RoundSettings
    """The operator's settings, with the goal and the quorum of the phones that are played."""
    real_phones: int
    draws: int
    """Of noise in a private total. Under masks each maker adds its own."""
    is_short_of_users: bool = False

    @classmethod
    def of(cls, settings: RoundSettings, folder: Folder, asked: int | None) -> "Scale":
        """A rehearsal plays fewer phones than were `asked` for if the folder cannot fill such a round."""
        real = worth.phones_a_round(settings)

        def with_goal(goal: int) -> RoundSettings:
            return replace(settings, goal=goal, quorum=min(goal, math.ceil(settings.quorum * goal / real)))

        goal = wanted = min(real, asked or USUAL_PHONES)
        while (seats := folder.seats(with_goal(goal))) < goal:
            goal = seats
        return cls(with_goal(goal), real, len(folder.makers) if settings.masking else 1, goal < wanted)

    def notes(self, users: int, rounds: int) -> list[str]:
        """Where the rehearsal differs from the real rounds."""
        phones = self.played.goal
        notes = list[str]()
        if phones < self.real_phones:
            notes.append(
                f"It plays {phones:,} of each round's {self.real_phones:,} phones, with a quorum of "
                f"{self.played.quorum:,}. "
                + (
                    f"Each counts {self.real_phones / phones:,.1f} times, so the budget's noise weighs as it "
                    "would in the full round. "
                    if self.played.budget
                    else ""
                )
                + "Fewer phones give a rougher mean, so real rounds should learn more."
            )
        if self.is_short_of_users:
            notes.append(
                f"These users can fill only {phones:,} places, with each maker kept to `max_maker_share`. "
                "To play more phones, add users to the smaller makers, or raise that share."
            )
        if (turns := phones * rounds / users) >= 2:
            notes.append(f"Each user has about {turns:,.0f} turns. A real fleet would bring more new text.")
        if self.played.masking:
            noise = f" Each of the {self.draws} makers adds its own noise." * bool(self.played.budget)
            notes.append(f"Masks are not played, nor are buckets that fail to fill.{noise}")
        return notes
