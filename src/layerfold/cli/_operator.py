"""What the operator's commands share. Every server loads the commands too, so imports wait for a call."""

import asyncio
import re
import sys
from collections.abc import Awaitable, Callable, Iterable
from contextvars import ContextVar
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from layerfold.errors import LayerfoldError
from layerfold.protocol import advice

if TYPE_CHECKING:
    from layerfold.operator.client import OperatorClient
    from layerfold.operator.settings import OperatorSettings
    from layerfold.protocol.learning_settings import LearningSettings
    from layerfold.storage import Cluster
    from layerfold.storage.interfaces import Blobs, Ledger

T = TypeVar("T")
_HIGHEST_USUAL_RATE = 10
PUBLISH_PATIENCE_S = 120.0

NAMED_MODEL: ContextVar[str | None] = ContextVar("model", default=None)
"""The running command's --name."""

KeyOption = Annotated[
    Path | None, typer.Option(help="The private key. Default: the one that the operator's settings name.")
]
SettingsOption = Annotated[
    Path | None, typer.Option("--settings", help="A TOML file of round settings. --set wins over it.")
]
SetOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="NAME=VALUE", help="A round setting, such as learning.rate=0.5."),
]


def load(path: Path | None) -> "OperatorSettings":
    from layerfold.operator import settings

    return settings.load(path)


def server_url(text: str) -> str:
    if not re.fullmatch(r"https?://[^/\s]+/?", url := text.strip()):
        raise LayerfoldError("write a server's address as https://HOST:PORT, with nothing after it")
    return url


def key_in_settings(config: Path | None, maker: str | None) -> Path:
    try:
        settings = load(config)
    except LayerfoldError as error:
        raise LayerfoldError(f"there is no --key, and {error}") from None
    if maker is None:
        return settings.key_path
    if settings.maker_keys is None:
        raise LayerfoldError(f"pass {maker}'s private key with --key")
    return Path(settings.maker_keys, f"{maker}.pem")


def with_aggregators(
    path: Path | None,
    work: Callable[["OperatorClient"], Awaitable[T]],
    name: str | None = None,
    mark: int | None = None,
) -> T:
    from layerfold.operator.client import OperatorClient

    async def run() -> T:
        return await work(
            OperatorClient(
                found.aggregators, found.operator_token(), found.ssl_context(), model=name, mark=mark
            )
        )

    found = load(path)
    return asyncio.run(run())


async def require_one_model(client: "OperatorClient", hint: str = "") -> None:
    """A change that was meant for an experiment must not reach production because --name was forgotten."""
    if len(names := await client.model_names()) > 1:
        raise LayerfoldError(f"nothing was changed. Pass --name with one of: {', '.join(names)}{hint}")


class OneModel:
    """The model that a command is about. For a change, that is the one that has the name now.

    Make it before the command reads or asks anything. A rival that comes after that overtakes the command.
    """

    def __init__(
        self, path: Path | None, name: str | None, *, is_changed: bool, may_be_all: bool = False
    ) -> None:
        self._path, self.id = path, name
        self.mark: int | None = None
        if is_changed:
            marks = self.ask(lambda client: client.marks())
            self.id, self.mark = name and (marks.model or name), marks.changes
            if name is None and not may_be_all:
                self.ask(require_one_model)

    def ask(self, work: Callable[["OperatorClient"], Awaitable[T]]) -> T:
        return with_aggregators(self._path, work, self.id, self.mark)


def with_storage(
    settings: "OperatorSettings", work: Callable[["Ledger", "Blobs"], Awaitable[T]], name: str | None = None
) -> T:
    """Without a `name`, `work` sees the first model and the whole cluster."""
    from layerfold.operator import models
    from layerfold.storage import connect, scopes

    async def run() -> T:
        async with connect(settings.storage, settings.cluster_tls) as cluster:
            scope = await models.find(cluster.ledger, name)
            return await work(*scopes.of(cluster.ledger, cluster.blobs, scope))

    return asyncio.run(run())


def with_cluster(
    path: Path | None,
    work: Callable[["Cluster", "OperatorClient"], Awaitable[T]],
    model: OneModel | None = None,
) -> T:
    """For work that needs the storage nodes and the aggregators."""
    from layerfold.storage import connect

    async def run(client: "OperatorClient") -> T:
        async with connect(found.storage, found.cluster_tls) as cluster:
            return await work(cluster, client)

    found = load(path)
    return model.ask(run) if model else with_aggregators(path, run)


async def published(client: "OperatorClient", number: int) -> None:
    """Wait for a round that has been ended."""
    try:
        async with asyncio.timeout(PUBLISH_PATIENCE_S):
            while (await client.version()).version < number:
                await asyncio.sleep(0.2)
    except TimeoutError:
        why = (await client.status(history=0)).waiting_for
        raise LayerfoldError(f"round {number} is marked as ended, and is not published yet. {why}") from None


def round_settings(path: Path | None, pairs: list[str] | None) -> dict[str, Any]:
    """What the user gave, each value checked. The budget's epsilon may be elsewhere, as in the cluster."""
    from layerfold.protocol.settings import RoundSettings
    from layerfold.support import config

    if path:
        config.require_content(path)
    written, flags = config.read_toml(path) if path else {}, config.assignments(pairs or ())
    values = config.merged(written, flags)
    for part, source in ((written, str(path)), (values, "--set")):
        config.convert(config.merged({"privacy": {"epsilon": 1}}, part), RoundSettings, source)
    return values


def without_saved_off(values: dict[str, Any], pairs: list[str] | None) -> dict[str, Any]:
    """A file's "off" is no choice: `settings` prints that line when nobody has made one."""
    is_saved = values.get("privacy") == "off" and "privacy" not in round_settings(None, pairs)
    return {name: value for name, value in values.items() if not (is_saved and name == "privacy")}


def confirm(consequence: str, yes: bool, unchanged: str = "nothing was changed") -> None:
    """On standard error, so that --json stays one line. Where nobody can answer, the answer is no."""
    if not (yes or sys.stdin.isatty()):
        raise LayerfoldError(f"{unchanged}. {consequence} To go ahead, pass --yes")
    print(advice.about(NAMED_MODEL.get(), consequence), file=sys.stderr, flush=True)
    if not (yes or typer.confirm("Go ahead?", err=True)):
        raise LayerfoldError(unchanged)


def question_rate(learning: "LearningSettings", yes: bool) -> None:
    """Under `mean` the rate multiplies the phones' tiny one, so a large value is usual there."""
    if learning.optimiser != "mean" and learning.rate > _HIGHEST_USUAL_RATE:
        confirm(
            f"learning.rate = {learning.rate:g} makes steps {learning.rate:g} times the usual size, "
            f"which can wreck a trained model. An untrained one can start at {_HIGHEST_USUAL_RATE}.",
            yes,
        )


def say(lines: Iterable[str]) -> None:
    """Names come from checkpoints and servers, and must not steer the terminal."""
    for line in (advice.about(NAMED_MODEL.get(), one) for one in lines):
        print("".join(c if c.isprintable() else repr(c)[1:-1] for c in line), flush=True)


def show(as_json: bool, result: object, *lines: str) -> None:
    import msgspec

    if as_json:
        print(msgspec.json.encode(result).decode(), flush=True)
    else:
        say(lines)
