"""The stops of other members that this node vouches for. See `etcd/farewell.py`."""

import threading

from layerfold.storage.messages import Farewell, NodeInfo


class Farewells:
    """Only in memory, where no old copy can bring one back."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.lives: dict[str, str] = {}
        """By URL. It is replaced and never changed, so any thread may read it."""

    def note(self, farewell: Farewell) -> None:
        with self._lock:
            self.lives = self.lives | {farewell.url: farewell.life}

    def take_back(self, url: str) -> str:
        """Return the life that was noted, or "". With no URL, all go."""
        with self._lock:
            lives, self.lives = self.lives, {at: life for at, life in self.lives.items() if url and at != url}
        return lives.get(url, "")

    def saw(self, info: NodeInfo) -> None:
        """It may have started while this node was passed over."""
        if info.running and self.lives.get(info.url, info.life) != info.life:
            self.take_back(info.url)
