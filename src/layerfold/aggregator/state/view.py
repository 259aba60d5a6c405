"""The ledger's live keys at one revision, decoded."""

import msgspec

from layerfold.errors import Unavailable
from layerfold.protocol import records
from layerfold.protocol.shipping import Shipping
from layerfold.storage.interfaces import Snapshot


class View:
    def __init__(self, snapshot: Snapshot) -> None:
        entries = snapshot.entries
        if records.ROUND not in entries:
            raise Unavailable("the cluster has no model yet: run `layerfold init`")
        self.revision = snapshot.revision
        self.revision_of = snapshot.revision_of
        self.round = records.decode_round(entries[records.ROUND].value)
        self.config = msgspec.json.decode(entries[records.CONFIG].value, type=records.Config)
        self.secrets = msgspec.json.decode(entries[records.SECRETS].value, type=records.Secrets)
        self.storage = msgspec.json.decode(entries[records.STORAGE].value, type=records.StorageMap)
        self.epoch = snapshot.revision_of(records.STORAGE)
        self.shipping = snapshot.decoded(records.RELEASE, Shipping) or Shipping()
        self.release = self.shipping.general
        self.members = snapshot.decoded_under(records.MEMBER, records.Member)
        self.beats = snapshot.decoded_under(records.BEAT, records.Beat)
        self.sequences = snapshot.decoded_under(records.SEQUENCE, int)
        self.awaits_resends = any(
            beat.awaits_resends and beat.round == self.round.number for beat in self.beats.values()
        )
        self.seal = snapshot.decoded(records.SEAL, str)
        clock = snapshot.decoded(records.CLOCK, records.Clock)
        self.round_age_s = clock.age_s if clock and clock.round == self.round.number else 0.0
        self.is_ended = self.config.ended_round == self.round.number
        asked = self.config.comparison
        self.comparison = asked if asked and asked.round == self.round.number else None
        leader = snapshot.decoded(records.LEADER, str)
        self.leader = leader if leader in self.members else None
