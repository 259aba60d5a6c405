"""How a decision reads and acts without doing any I/O.

A step is given the answers to the calls that it has made so far. It takes them in order, and ends with the
first call that has no answer yet. The runner makes that call, and has the step begin again.
"""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, Concatenate, Literal, NamedTuple, ParamSpec, TypeVar, cast

from layerfold.errors import Unavailable
from layerfold.protocol.operator import Cause
from layerfold.storage.listing import Listing
from layerfold.storage.messages import Obstacle, Reached
from layerfold.storage.node.datadir import DataDir, Memory
from layerfold.storage.node.etcd.admin import EtcdAdmin
from layerfold.storage.node.etcd.hands import Ending, Hands
from layerfold.storage.node.state import NodeState
from layerfold.storage.settings import StorageSettings

P = ParamSpec("P")
T = TypeVar("T")


class Me(NamedTuple):
    """What a node knows of itself at one moment. `NodeState` explains the fields."""

    settings: StorageSettings
    memory: Memory
    listing: Listing
    life: str
    now_s: float = 0.0
    listening_since_s: float = 0.0
    chance: float = 0.0
    """Random, from 0 to 1."""
    lost: frozenset[str] = frozenset()
    unlisted_callers: Mapping[str, str] = {}
    reached: Reached | None = None
    is_copy: bool = False
    serving: bool = False
    is_settled: bool = False
    is_doubted: bool = False
    is_asked_to_stop: bool = False
    has_damaged_folder: bool = False
    ending: Ending | None = None

    @property
    def name(self) -> str:
        return self.settings.name

    @property
    def voters(self) -> dict[str, str]:
        return self.listing.map.voters

    @property
    def is_voter(self) -> bool:
        return self.voters.get(self.name) == self.settings.url

    @property
    def only_stores(self) -> bool:
        return self.listing.map.nodes.get(self.name) == self.settings.url and not self.is_voter

    def shuffled(self, things: Sequence[T]) -> list[T]:
        first = int(self.chance * len(things))
        return [*things[first:], *things[:first]]


class Call(NamedTuple):
    on: Literal["hands", "node", "disk", "etcd"]
    function: Callable[..., Any]
    args: tuple[Any, ...]
    kwargs: Mapping[str, Any]
    url: str = ""
    """Of the etcd member."""


class Answer(NamedTuple):
    value: object
    """Or the exception that the call raised."""
    me: Me
    """Afterwards."""


class Unanswered(BaseException):
    def __init__(self, call: Call) -> None:
        self.call = call


class Blocked(Unavailable):
    def __init__(self, words: str, cause: Cause | None = None) -> None:
        super().__init__(words)
        self.cause = cause


class Turn:
    def __init__(self, me: Me, answers: Sequence[Answer]) -> None:
        self.me, self._answers = me, iter(answers)

    def do(self, method: Callable[Concatenate[Hands, P], Awaitable[T]], *args: P.args, **kw: P.kwargs) -> T:
        return cast(T, self._answer(Call("hands", method, args, kw)))

    def node(self, method: Callable[Concatenate[NodeState, P], T], *args: P.args, **kw: P.kwargs) -> T:
        return cast(T, self._answer(Call("node", method, args, kw)))

    def disk(self, function: Callable[Concatenate[DataDir, P], T], *args: P.args, **kw: P.kwargs) -> T:
        return cast(T, self._answer(Call("disk", function, args, kw)))

    def etcd(
        self,
        url: str,
        method: Callable[Concatenate[EtcdAdmin, P], Awaitable[T]],
        *args: P.args,
        **kw: P.kwargs,
    ) -> T:
        return cast(T, self._answer(Call("etcd", method, args, kw, url)))

    def remember(self, **changes: Any) -> None:
        self.do(Hands.remember, **changes)

    def say(self, words: str, cause: Cause | None = None) -> None:
        self.node(NodeState.say, "member", Obstacle(words, cause))

    def _answer(self, call: Call) -> object:
        if (answer := next(self._answers, None)) is None:
            raise Unanswered(call)
        self.me = answer.me
        if isinstance(answer.value, Exception):
            raise answer.value.with_traceback(None)
        return answer.value
