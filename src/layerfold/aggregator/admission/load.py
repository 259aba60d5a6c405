"""The stages of a phone's trip that this server can see. Each lets in only what it can finish in time.

A phone that is kept out has sent nothing, and goes to another server or tries again. What is kept out tells
admission to invite fewer. Nothing here reads a clock.
"""

import math
from collections import Counter, deque

from layerfold.aggregator.admission.appointments import Appointments
from layerfold.aggregator.admission.commits import Commits
from layerfold.aggregator.admission.headroom import Headroom
from layerfold.aggregator.admission.link import Link
from layerfold.aggregator.admission.pace import Pace
from layerfold.aggregator.settings import AggregatorSettings
from layerfold.protocol.records import Limit
from layerfold.protocol.settings import RoundSettings

_TRANSFER_SHARE = 0.25
"""Of `phone_s`, for a download or an upload on average."""
_RESENDS_SENIORITY, _RESENDS_BYTES = 4.0, 1.5
"""A whole site's phones may be cut off at once, so that takes them only so far past the doors."""
_RETRY_S = 2.5
"""A download that was kept out is told to come back after 2 s."""
_LINE = 64
_TRIES_A_PHONE = 4
"""Of refusals that nobody has read, which cannot be told apart by phone."""
_LEAST_GENUINE_SHARE = 0.25
"""With fewer, the door's queue is of strangers, and fewer invitations would not shorten it."""
_SCOUTS_PER_S = 0.1
"""Phones that are invited even while downloads queue. Only a quick one can show that the link has room."""


class Upload:
    """One that was let in, until its answer."""

    def __init__(self, load: "Load", size_bytes: int) -> None:
        """`size_bytes` are those that are still to come."""
        self._commits, self.has_arrived = load.commits, False
        self._transfer = load.uploads.carrying(size_bytes, load)

    def arrived(self, now_s: float) -> None:
        self._transfer.has_finished = self.has_arrived = True
        self._transfer.close()
        self._commits.arrived(self, now_s)

    def end(self) -> None:
        self._transfer.close()
        self._commits.waiting.pop(self, None)


class Links:
    """What the models on one server share."""

    def __init__(self) -> None:
        self.downloads, self.uploads, self.headroom = Link(), Link(), Headroom()
        self.appointments = Appointments(), Appointments()
        """Each model has its own marks for a phone, so one table serves them all."""
        self.loads: list[Load] = []


class Load:
    """Of one model."""

    def __init__(self, settings: AggregatorSettings, links: Links | None = None) -> None:
        links = links or Links()
        self.downloads, self.uploads, self.headroom = links.downloads, links.uploads, links.headroom
        self.appointments, self.of_every_model = links.appointments, links.loads
        self.of_every_model.append(self)
        self.commits, self._pace, self._transfer_s = Commits(settings.commit_interval_s), Pace(), 0.0
        self.has_cdn = settings.has_cdn
        """Then no server sees the downloads."""
        self._is_paced = False
        """If not, the operator has asked for the cohort at once, and uploads are taken as they come."""
        self.refusals = Counter[str]()
        """By reason, since the process started."""
        self._let_in = 0
        """Uploads since the door last told of its own refusals."""
        self._kept_out_by: Limit = "uploads"
        self._download_kept_out_s = self.has_line_until_s = -math.inf
        self._line = deque[float](maxlen=_LINE)
        """When the last phones that were kept out had been invited."""

    def plan(self, settings: RoundSettings) -> None:
        self._is_paced = bool(settings.invite_s)
        self._pace.longest_hold_s = settings.phone_s * self._is_paced
        self._transfer_s = settings.phone_s * _TRANSFER_SHARE
        for link in self.downloads, self.uploads:
            if link.main_owner in (self, None):
                link.plan(self._transfer_s)
        self._line.clear()

    def observe(self, sent_bytes: float, received_bytes: float, seconds: float, now_s: float) -> None:
        """What the phones' transfers have moved since the last call."""
        for link, moved_bytes in (self.downloads, sent_bytes), (self.uploads, received_bytes):
            if isinstance(main := link.main_owner, Load):
                link.allow(main._transfer_s)
            link.observe(moved_bytes, seconds)

        def commit_s(load: Load) -> float:
            return load.commits.latest_s(now_s - seconds, now_s) * load._is_paced

        latest = max(self.of_every_model, key=commit_s)
        self.headroom.observe(
            sent_bytes / seconds, latest.commits.speed.last_stored, commit_s(latest), seconds
        )

    def note_unread_uploads(self, refused: int, taken: int) -> None:
        """The door has refused so many for a full loop, and given the loop `taken`, since the last call.

        Nobody has read the refused ones, so each model is given the share that it had of the others.
        """
        let_in = sum(load._let_in for load in self.of_every_model)
        for load in self.of_every_model:
            if refused and load._let_in and let_in >= _LEAST_GENUINE_SHARE * taken:
                load.keep_out("uploads", refused / _TRIES_A_PHONE * load._let_in / let_in)
            load._let_in = 0

    def slowest_stage(self, seconds: float, now_s: float) -> tuple[Limit, float]:
        """With the phones that should return each second. `seconds` have passed since the last call.

        A download follows its invitation at once, so that stage needs no forecast.
        """
        if self._pace.has_refused:
            self.has_line_until_s = now_s + 2 * _RETRY_S
        if self._kept_out_by == "commits" and self.commits.have_room_to_grow:
            self._pace.lift()
        per_s = self._pace.per_s(seconds)
        is_shut = self.downloads.callers.of_most_phones(lambda caller: self.downloads.holds(1, self, caller))
        if is_shut or now_s < self._download_kept_out_s + _RETRY_S:
            return "downloads", min(per_s, _SCOUTS_PER_S)
        return self._kept_out_by, per_s

    def has_room_for_download(
        self, now_s: float, threads_are_behind: bool = False, caller: str | None = None
    ) -> bool:
        is_behind = threads_are_behind and not self.downloads.is_hardly_used_by(self)
        is_full = is_behind or self.downloads.holds(1, self, caller)
        if is_full and not (caller and self.downloads.callers.is_hog(caller)):
            self._download_kept_out_s = now_s
        return not is_full

    def has_room_for_upload(
        self, invited_s: float, was_begun: bool, now_s: float, is_again: bool = False, is_new: bool = True
    ) -> bool:
        """A phone that was cut off goes in first, and the others by the time of their invitations.

        One that `is_again` was let in before, and one that `is_new` has not been kept out since.
        """
        if not self._is_paced:
            return True
        seniority = _RESENDS_SENIORITY if was_begun else self._seniority(invited_s) if self._line else 0.0
        if self.uploads.holds(_RESENDS_BYTES if was_begun else 1, self):
            self.keep_out("uploads", is_new)
        elif not self.commits.admits(seniority, now_s, is_again):
            self.keep_out("commits", is_new)
        else:
            return True
        self._line.append(invited_s)
        return False

    def _seniority(self, invited_s: float) -> float:
        """From 0 for the last phone in the line to 1 for the first, and up to 2 for one before that."""
        first_s, last_s = min(self._line), max(self._line)
        return min(2.0, max(0.0, last_s - invited_s) / max(1.0, last_s - first_s))

    def keep_out(self, by: Limit, phones: float) -> None:
        """For every refusal, with the `phones` that have joined the line by it."""
        self._pace.note_refusal(phones)
        self._kept_out_by = by

    def let_upload_in(self, size_bytes: int) -> Upload:
        self._pace.let_in += 1
        self._let_in += 1
        return Upload(self, size_bytes)
