"""Help for every option, and advice that can be pasted on a cluster of several models."""

import asyncio
import re
from pathlib import Path

import typer

from layerfold.cli._app import gathered
from layerfold.protocol import advice

ROOT = Path(__file__).parents[2]
SIGNED_TEXT = r"keyring|earlier keys|(sealed \w+|[a-z]+) \d "


def options(command, path=""):
    yield from ((path, one) for one in command.params)
    for name, each in getattr(command, "commands", {}).items():
        yield from options(each, f"{path} {name}".strip())


def test_every_option_has_help_and_every_command_about_one_model_is_listed():
    found = list(options(typer.main.get_command(gathered())))
    assert not [(path, one.name) for path, one in found if not (one.help or one.hidden)]
    named = {path for path, one in found if (one.name, one.metavar) == ("name", "MODEL")}
    assert named - {"init"} == set(advice.OF_ONE_MODEL)


def test_gathering_the_commands_again_wraps_none_deeper():
    """Tests run thousands in one process, and Python unwraps only a thousand layers."""

    def depth(function):
        return 1 + depth(function.__wrapped__) if hasattr(function, "__wrapped__") else 0

    def depths(command):
        return [depth(command.callback), *map(depths, getattr(command, "commands", {}).values())]

    assert depths(typer.main.get_command(gathered())) == depths(typer.main.get_command(gathered()))


def test_only_a_command_that_lacks_its_model_gets_it():
    kept = "`layerfold resume --all`, `layerfold pin 1 --name en`, `layerfold backup`, `layerfold pink`"
    said = advice.about("de", f"`layerfold revert 3`, {kept} or `layerfold end-round`.")
    assert said == f"`layerfold revert 3 --name de`, {kept} or `layerfold end-round --name de`."


async def test_advice_names_its_model_once_there_are_several(
    cli, start_cluster, tiny_checkpoint, tiny_settings
):
    async def resumes_with(*words):
        """A slow server may have other things to say first."""
        async with asyncio.timeout(120):
            while "paused" not in (said := (await cli.json("status", *words))["waiting_for"]):
                await asyncio.sleep(0.1)
        return said.split("`")[1]

    cli.use(cluster := await start_cluster())
    await cli.text("pause")
    assert await resumes_with() == "layerfold resume"
    await cluster.add_model("de", tiny_checkpoint, tiny_settings)
    assert "`layerfold resume --name de`" in await cli.text("pause", "--name=de")
    assert await resumes_with("--name=de") == "layerfold resume --name de"
    assert await resumes_with() == "layerfold resume --name default"
    assert "`layerfold resume --name de` alone" in await cli.error("resume", "--name=de", "--last-version=1")


def test_every_command_that_a_message_or_the_manual_advises_exists_with_its_options():
    def commands(command, path=""):
        yield path, {"--help", *(word for one in command.params for word in one.opts + one.secondary_opts)}
        for name, each in getattr(command, "commands", {}).items():
            yield from commands(each, f"{path} {name}".strip())

    known = dict(commands(typer.main.get_command(gathered())))
    files = [
        *ROOT.glob("docs/*.md"),
        *(f for end in ("py", "js", "html") for f in ROOT.glob(f"src/**/*.{end}")),
    ]
    advised = [
        line
        for file in files
        for line in re.findall(r"(?m)(?:`|^|<code>)layerfold ([a-z][^`<|#\n]*)", file.read_text())
    ]
    assert len(advised) > 200
    wrong = []
    for line in advised:
        path = max((one for one in known if re.match(rf"{one}(?![\w-])", line)), key=len, default=None)
        if not path or set(re.findall(r"--[a-z][a-z-]+", line)) - known[path]:
            wrong.append(line)
    assert [line for line in wrong if not re.match(SIGNED_TEXT, line)] == []
