"""Runs a phone's protocol on the real network, clock and disk."""

import random
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import aiohttp

from layerfold.client.cache import Cache
from layerfold.client.machine.asking import Aggregators
from layerfold.client.machine.phone import Phone, wait_s
from layerfold.client.machine.seen import Seen
from layerfold.client.machine.trust import Anchor
from layerfold.client.masking import Masking
from layerfold.client.retry import Timeouts
from layerfold.client.servers import RealWorld, Trust
from layerfold.errors import LayerfoldError
from layerfold.protocol.messages import ComeBack, Invitation
from layerfold.protocol.privacy import DEFAULT_DELTA, Bound


def told_wait_s(answer: Invitation | ComeBack) -> float:
    return wait_s(answer, random.random)


class Client(Phone):
    """One phone. Every call retries across the servers, and ends in a result, `Refusal` or `Unavailable`.

    - `urls`: the aggregators. Each client tries them in its own random order.
    - `token`: the phone's. Assign `client.token` to renew it.
    - `root_key`: in hex, shipped with the app. It vouches for the cluster's signing key and certificate
      authority, so both can change.
    - `manifest_key`: pins one signing key instead. Only on loopback may both be left out.
    - `cluster`: its id. Another cluster's keyring is refused, even under the same root. The default is that
      of the saved keyring, or of the first one seen.
    - `ca`: the path of a certificate, or an `ssl.SSLContext`, to trust in place of the system's and the
      keyring's.
    - `session`: from `open_session`, to share connections. It brings its own trust, as `ca` does.
    - `cache_dir`: keeps one version's files and any cut download. If it cannot be written, downloads go on
      with a warning.
    - `use_cdn`: if false, files come from the aggregators even if they name a CDN.
    - `timeouts`: see `Timeouts`.
    - `max_epsilon`, `max_delta`: a round with a looser privacy budget or none raises `NotPrivate`. So does
      one that would take all the phone's models together past these.
    - `masking`: takes part in masked rounds. Any other round then raises `NotMasked`.
    - `keyring`, `seen_version`, `seen_release`, `next_check_in_at`: the attributes of these names, saved from
      the last run. A keyring of another root or cluster is ignored.
    - `seen_models`: saved in place of `seen_version` and `seen_release` by an app that names models.
      An app with `max_epsilon` must save it too, and keep it if it moves to another cluster.
    """

    def __init__(
        self,
        urls: Sequence[str] | str,
        token: str,
        *,
        root_key: str | None = None,
        cluster: str | None = None,
        keyring: str | None = None,
        manifest_key: str | None = None,
        ca: Trust = None,
        cache_dir: Path | str | None = None,
        session: aiohttp.ClientSession | None = None,
        timeouts: Timeouts | None = None,
        seen_version: int = 0,
        seen_release: int = 0,
        seen_models: str | None = None,
        next_check_in_at: float = 0.0,
        max_epsilon: float | None = None,
        max_delta: float = DEFAULT_DELTA,
        use_cdn: bool = True,
        masking: Masking | None = None,
    ) -> None:
        listed = [urls] if isinstance(urls, str) else list(urls)
        if not listed or not all(url.startswith(("http://", "https://")) for url in listed):
            raise LayerfoldError(f"expected addresses that start with http:// or https://, got {urls!r}")
        if session and ca:
            raise LayerfoldError("a shared session brings its own trust: pass `ca` to `open_session`")
        self._real = RealWorld(ca, session)
        servers = Aggregators(listed, self._real, timeouts or Timeouts())
        # An app that gives its own `ca` or session has chosen whom to trust.
        anchor = Anchor(servers, root_key, manifest_key, keyring, cluster, not (ca or session))
        cache = Cache(Path(cache_dir)) if cache_dir is not None else None
        required = None if max_epsilon is None else Bound(max_epsilon, max_delta)
        super().__init__(servers, anchor, cache, token, required, use_cdn)
        self._seen = Seen.of_text(seen_models)
        self.seen_version = max(self.seen_version, seen_version)
        self.seen_release = max(self.seen_release, seen_release)
        self.next_check_in_at = next_check_in_at
        self.masking = masking
        self._move_to(anchor.cluster)

    async def __aenter__(self) -> Self:
        self._real.session(self._servers.authorities)
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._real.close()
